package tenant

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/admission"
)

const (
	// DefaultIterationCount is the PBKDF2 iteration count of PostgreSQL, and the minimum that RFC 7677 recommends.
	DefaultIterationCount = 4096

	verifierFormatVersion = 1
	saltLength            = 16

	// A verifier is <format version><iteration count><salt><stored key><server key>.
	saltOffset      = 1 + 4
	storedKeyOffset = saltOffset + saltLength
	serverKeyOffset = storedKeyOffset + sha256.Size
	verifierLength  = serverKeyOffset + sha256.Size
)

// derivationScheduler leaves processors free for queries during a burst of creations or of cleartext logins.
var (
	derivationScheduler = admission.NewProcessScheduler()
	derivationShare     admission.Share
)

// deriveCredentials runs PBKDF2 in a slot.
func deriveCredentials(password string, factors scram.KeyFactors) (credentials scram.StoredCredentials, err error) {
	done := make(chan struct{})
	derivationScheduler.Submit(&derivationShare, func() {
		defer close(done)
		credentials, err = computeCredentials(password, factors)
	})
	<-done
	return credentials, err
}

// computeCredentials uses a password that SASLprep rejects as it is, as PostgreSQL does.
func computeCredentials(password string, factors scram.KeyFactors) (scram.StoredCredentials, error) {
	client, err := scram.SHA256.NewClient("", password, "")
	if err != nil {
		if client, err = scram.SHA256.NewClientUnprepped("", password, ""); err != nil {
			return scram.StoredCredentials{}, err
		}
	}
	return client.GetStoredCredentialsWithError(factors)
}

func encodeVerifier(credentials scram.StoredCredentials) []byte {
	verifier := append(make([]byte, 0, verifierLength), verifierFormatVersion)
	verifier = binary.BigEndian.AppendUint32(verifier, uint32(credentials.Iters))
	verifier = append(verifier, credentials.Salt...)
	verifier = append(verifier, credentials.StoredKey...)
	return append(verifier, credentials.ServerKey...)
}

func decodeVerifier(verifier []byte) (scram.StoredCredentials, error) {
	if len(verifier) != verifierLength || verifier[0] != verifierFormatVersion {
		return scram.StoredCredentials{}, fmt.Errorf("password verifier of %d bytes has an unknown format", len(verifier))
	}
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{
			Iters: int(binary.BigEndian.Uint32(verifier[1:])),
			Salt:  string(verifier[saltOffset:storedKeyOffset]),
		},
		StoredKey: verifier[storedKeyOffset:serverKeyOffset],
		ServerKey: verifier[serverKeyOffset:],
	}, nil
}
