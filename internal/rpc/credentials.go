package rpc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/big"
	"os"
)

const (
	minSecretLength = 32
	derivedKeySize  = 32
)

// Credentials are the keys that every node derives from the cluster secret.
type Credentials struct {
	// GossipKey encrypts and authenticates gossip packets.
	GossipKey []byte
	tlsConfig *tls.Config
}

// LoadCredentials reads a cluster secret file, ignoring surrounding white space. An empty path gives nil.
func LoadCredentials(path string) (*Credentials, error) {
	if path == "" {
		return nil, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("cannot read the cluster secret file: %w", err)
	}
	secret := bytes.TrimSpace(content)
	if len(secret) < minSecretLength {
		return nil, fmt.Errorf("cluster secret file %s holds %d bytes, expected at least %d; create one with "+
			"`openssl rand -hex 32`", path, len(secret), minSecretLength)
	}
	return deriveCredentials(secret)
}

// deriveCredentials gives every node the same TLS key pair. Each side of a TLS 1.3 handshake proves that it holds the
// private key and pins the public one, so no certificate authority, host name or expiry date is involved.
func deriveCredentials(secret []byte) (*Credentials, error) {
	keyMaterial, err := hkdf.Key(sha256.New, secret, nil, "baltradb node credentials", 2*derivedKeySize)
	if err != nil {
		return nil, err
	}
	privateKey := ed25519.NewKeyFromSeed(keyMaterial[:derivedKeySize])
	publicKey := privateKey.Public().(ed25519.PublicKey)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	if err != nil {
		return nil, err
	}
	return &Credentials{GossipKey: keyMaterial[derivedKeySize:], tlsConfig: &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection replaces the verification of a chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 || !publicKey.Equal(state.PeerCertificates[0].PublicKey) {
				return fmt.Errorf("%w: the two sides have different cluster secrets", ErrRefused)
			}
			return nil
		},
	}}, nil
}
