package process

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"strings"

	"github.com/baltra/baltradb/internal/clock"
)

const minAdminTokenLength = 24

// Security holds the credentials of the listeners for clients and operators.
type Security struct {
	// TLSConfig is nil if no certificate is configured.
	TLSConfig *tls.Config
	// AllowsPlaintext permits plaintext on addresses other than loopback.
	AllowsPlaintext bool
	// TrustedProxies has the peers whose PROXY headers order new connections. If it is empty, those of all peers do.
	TrustedProxies []netip.Prefix

	// adminTokens is nil if no token file is configured.
	adminTokens *reloader[[]string]
}

// LoadCertificate sets TLSConfig to a server configuration that follows changes of its PEM files.
func (s *Security) LoadCertificate(certificateFile, keyFile string, source clock.Clock, logger *slog.Logger) error {
	certificates, err := newReloader(func() (*tls.Certificate, error) {
		certificate, err := tls.LoadX509KeyPair(certificateFile, keyFile)
		if err != nil {
			return nil, fmt.Errorf("loading certificate %s with key %s: %w", certificateFile, keyFile, err)
		}
		return &certificate, nil
	}, source, logger)
	if err != nil {
		return err
	}
	s.TLSConfig = &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificates.getValue(), nil },
	}
	return nil
}

// LoadAdminTokens replaces the cluster's generated admin token by the tokens in a file, and follows its changes.
func (s *Security) LoadAdminTokens(path string, source clock.Clock, logger *slog.Logger) (err error) {
	s.adminTokens, err = newReloader(func() ([]string, error) { return readAdminTokens(path) }, source, logger)
	return err
}

// ListAdminTokens returns the tokens that authorize admin requests, given the one that the cluster generated.
func (s Security) ListAdminTokens(generatedToken string) []string {
	if s.adminTokens == nil {
		return []string{generatedToken}
	}
	return s.adminTokens.getValue()
}

func readAdminTokens(path string) ([]string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	tokens := strings.Fields(string(content))
	if len(tokens) == 0 {
		return nil, fmt.Errorf("%s holds no admin token", path)
	}
	for index, token := range tokens {
		if len(token) < minAdminTokenLength {
			return nil, fmt.Errorf("admin token %d in %s has %d bytes, expected at least %d", index+1, path, len(token), minAdminTokenLength)
		}
	}
	return tokens, nil
}
