package tenant

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"

	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/kv"
)

// A SCRAM server announces the salt and the iteration count before it knows which password the client has. So a database's
// two passwords share both, and it keeps its salt, which makes concurrent changes of the two agree.

// Verifiers are those of one user name. A nil ReadWrite stands for a database that does not exist.
type Verifiers struct {
	ReadWrite, ReadOnly []byte
	// DatabaseName is set for a role, whose name other databases can have too. The logins of a database share their limits.
	DatabaseName string
}

func makeKeyFactors(iterationCount int) scram.KeyFactors {
	salt := make([]byte, saltLength)
	rand.Read(salt)
	return scram.KeyFactors{Salt: string(salt), Iters: iterationCount}
}

// MakeVerifier returns the SCRAM-SHA-256 verifier of password, with a random salt.
func MakeVerifier(password string, iterationCount int) ([]byte, error) {
	return deriveVerifier(password, makeKeyFactors(iterationCount))
}

// deriveVerifier returns nil for an empty password.
func deriveVerifier(password string, factors scram.KeyFactors) ([]byte, error) {
	if password == "" {
		return nil, nil
	}
	credentials, err := deriveCredentials(&creationShare, preparePassword(password), factors)
	if err != nil {
		return nil, err
	}
	return encodeVerifier(credentials), nil
}

// applyPasswords returns current, which has factors, with the passwords of settings.
func applyPasswords(current Verifiers, factors scram.KeyFactors, settings Settings) (_ Verifiers, err error) {
	if settings.Password != nil {
		factors.Iters = DefaultIterationCount
		if current.ReadWrite, err = deriveVerifier(*settings.Password, factors); err != nil {
			return current, err
		}
	}
	if settings.ReadOnlyPassword != nil {
		current.ReadOnly, err = deriveVerifier(*settings.ReadOnlyPassword, factors)
	}
	switch {
	case current.ReadOnly != nil && factors.Iters != DefaultIterationCount:
		err = fmt.Errorf("%w: the generated password has %d iterations, so read_only_password needs a password too", ErrInvalidArgument, factors.Iters)
	case bytes.Equal(current.ReadOnly, current.ReadWrite):
		err = fmt.Errorf("%w: read_only_password equals password", ErrInvalidArgument)
	}
	return current, err
}

// setVerifiers adds the passwords of settings to update.
func (s *Service) setVerifiers(ctx context.Context, name string, settings Settings, update *kv.DatabaseUpdate) error {
	if settings.Password == nil && settings.ReadOnlyPassword == nil {
		return nil
	}
	database, err := s.cluster.GetDatabase(ctx, name)
	if err != nil {
		return err
	}
	credentials, err := decodeVerifier(database.Header.Verifier)
	if err != nil {
		return err
	}
	verifiers, err := applyPasswords(Verifiers{ReadWrite: database.Header.Verifier, ReadOnly: database.Header.ReadOnlyVerifier}, credentials.KeyFactors, settings)
	if settings.Password != nil {
		update.Verifier = verifiers.ReadWrite
	}
	if settings.ReadOnlyPassword != nil {
		update.ReadOnlyVerifier = &verifiers.ReadOnly
	}
	return err
}
