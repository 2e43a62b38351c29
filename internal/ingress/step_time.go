package ingress

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"math"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

const (
	// baseStepTime is the mean CPU time of a key exchange and a login, without the signature.
	baseStepTime = 350 * time.Microsecond
	// The fastest of signatureSampleCount signatures counts, because the others may include a wait for a processor.
	signatureSampleCount = 3
)

// stepTimeEstimator follows the node's certificate, whose signature takes from 20 µs with ECDSA to 30 ms with a large RSA key.
// It is not safe for concurrent use.
type stepTimeEstimator struct {
	// tlsConfig is nil on a node without TLS.
	tlsConfig *tls.Config
	// signatureTime has been measured with the key of the encoded certificate leaf.
	leaf          []byte
	signatureTime time.Duration
}

// getStepTime returns the mean CPU time of a connection's two steps. It measures each new certificate.
func (e *stepTimeEstimator) getStepTime() time.Duration {
	if e.tlsConfig != nil {
		if certificate, err := e.tlsConfig.GetCertificate(&tls.ClientHelloInfo{}); err == nil && !bytes.Equal(certificate.Certificate[0], e.leaf) {
			e.leaf, e.signatureTime = certificate.Certificate[0], measureSignatureTime(certificate.PrivateKey.(crypto.Signer))
		}
	}
	return baseStepTime + e.signatureTime/2
}

func measureSignatureTime(key crypto.Signer) time.Duration {
	minTime := time.Duration(math.MaxInt64)
	for range signatureSampleCount {
		startTime := clock.System.Now()
		// An Ed25519 key rejects the digest, and its signature's time is negligible.
		_, _ = key.Sign(rand.Reader, make([]byte, sha256.Size), crypto.SHA256)
		minTime = min(minTime, clock.System.Now()-startTime)
	}
	return minTime
}
