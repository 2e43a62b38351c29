package rpc

import (
	"bytes"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"os"
	"slices"
)

const (
	minSecretLength = 32
	derivedKeySize  = 32
)

// Credentials are the keys that every node derives from the cluster secrets.
type Credentials struct {
	// GossipKeys decrypt gossip packets, and the first also encrypts them.
	GossipKeys [][]byte
	tlsConfig  *tls.Config
}

// LoadCredentials reads the cluster secret that a node proves from path, and those that it also accepts from acceptedPaths.
// Surrounding white space is ignored. Without any path, it returns nil.
func LoadCredentials(path string, acceptedPaths ...string) (*Credentials, error) {
	if path == "" && len(acceptedPaths) > 0 {
		return nil, errors.New("--accepted-secret-file requires --cluster-secret-file")
	} else if path == "" {
		return nil, nil
	}
	var secrets [][]byte
	for _, path := range append([]string{path}, acceptedPaths...) {
		content, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("cannot read the cluster secret file: %w", err)
		}
		secret := bytes.TrimSpace(content)
		if len(secret) < minSecretLength {
			return nil, fmt.Errorf("cluster secret file %s holds %d bytes, expected at least %d; create one with "+
				"`openssl rand -hex 32`", path, len(secret), minSecretLength)
		}
		secrets = append(secrets, secret)
	}
	return deriveCredentials(secrets...)
}

// deriveCredentials derives one TLS key pair per secret. Each side of a TLS 1.3 handshake proves that it holds the first
// private key and pins the public ones, so no certificate authority, host name or expiry date is involved.
func deriveCredentials(secrets ...[]byte) (*Credentials, error) {
	var privateKeys []ed25519.PrivateKey
	var gossipKeys [][]byte
	for _, secret := range secrets {
		keyMaterial, err := hkdf.Key(sha256.New, secret, nil, "baltradb node credentials", 2*derivedKeySize)
		if err != nil {
			return nil, err
		}
		privateKeys = append(privateKeys, ed25519.NewKeyFromSeed(keyMaterial[:derivedKeySize]))
		gossipKeys = append(gossipKeys, keyMaterial[derivedKeySize:])
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, privateKeys[0].Public(), privateKeys[0])
	if err != nil {
		return nil, err
	}
	return &Credentials{GossipKeys: gossipKeys, tlsConfig: &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKeys[0]}},
		ClientAuth:                  tls.RequireAnyClientCert,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		InsecureSkipVerify:          true, // VerifyConnection replaces the verification of a chain.
		VerifyConnection: func(state tls.ConnectionState) error {
			isPeerKey := func(key ed25519.PrivateKey) bool {
				return key.Public().(ed25519.PublicKey).Equal(state.PeerCertificates[0].PublicKey)
			}
			if len(state.PeerCertificates) == 0 || !slices.ContainsFunc(privateKeys, isPeerKey) {
				return fmt.Errorf("%w: the two sides have different cluster secrets", ErrRefused)
			}
			return nil
		},
	}}, nil
}
