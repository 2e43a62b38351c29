package process

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

const certificateReloadInterval = time.Second

// certificateSource holds a key pair and reads its files again when a handshake finds it older than
// certificateReloadInterval. A pair that fails to load, as in the middle of a renewal, leaves the last one in use.
type certificateSource struct {
	certificateFile, keyFile string
	clock                    clock.Clock
	logger                   *slog.Logger

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadTime    time.Duration
}

// LoadTLSConfig returns a server configuration that follows changes of its PEM files.
func LoadTLSConfig(certificateFile, keyFile string, source clock.Clock, logger *slog.Logger) (*tls.Config, error) {
	certificates := &certificateSource{certificateFile: certificateFile, keyFile: keyFile, clock: source, logger: logger}
	if err := certificates.loadLocked(); err != nil {
		return nil, err
	}
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: certificates.getCertificate}, nil
}

func (s *certificateSource) loadLocked() error {
	s.loadTime = s.clock.Now()
	certificate, err := tls.LoadX509KeyPair(s.certificateFile, s.keyFile)
	if err != nil {
		return fmt.Errorf("loading certificate %s with key %s: %w", s.certificateFile, s.keyFile, err)
	}
	s.certificate = &certificate
	return nil
}

func (s *certificateSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.clock.Now()-s.loadTime >= certificateReloadInterval {
		if err := s.loadLocked(); err != nil {
			s.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return s.certificate, nil
}
