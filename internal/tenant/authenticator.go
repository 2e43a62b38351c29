package tenant

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"strings"

	"github.com/maypok86/otter/v2"
	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/sqlstate"
)

// passwordCacheSize bounds the remembered results of cleartext password checks, at about 100 bytes each.
const passwordCacheSize = 50_000

// Authenticator checks passwords against verifiers. A nil verifier stands for a database that does not exist: the
// client then sees the same messages, salt stability and computation time as with a wrong password. It is safe for
// concurrent use.
type Authenticator struct {
	secret         []byte
	iterationCount int
	// results is keyed by a digest of verifier and password, so a password change needs no invalidation. It holds
	// failures too, so that an app that retries an outdated password costs one PBKDF2 run.
	results *otter.Cache[[sha256.Size]byte, bool]
}

// NewAuthenticator returns an Authenticator. The secret derives the salts of missing databases, so all query nodes
// need the same one.
func NewAuthenticator(secret []byte, options Options) *Authenticator {
	return &Authenticator{
		secret:         secret,
		iterationCount: cmp.Or(options.GeneratedPasswordIterationCount, DefaultIterationCount),
		results:        otter.Must(&otter.Options[[sha256.Size]byte, bool]{MaximumSize: passwordCacheSize}),
	}
}

// NewLoginError returns the error for a wrong password or a missing database.
func NewLoginError(name string) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InvalidPassword, `password authentication failed for user "%s"`, name)
}

// CheckPassword checks a cleartext password, and returns SQLSTATE 28P01 if it is wrong.
func (a *Authenticator) CheckPassword(ctx context.Context, name string, verifier []byte, password string) error {
	expected, err := a.getCredentials(name, verifier)
	if err != nil {
		return err
	}
	compare := func(context.Context, [sha256.Size]byte) (bool, error) {
		actual, err := deriveCredentials(password, expected.KeyFactors)
		return hmac.Equal(actual.StoredKey, expected.StoredKey), err
	}
	cacheKey := a.computeDigest("password", string(expected.StoredKey), password)
	isCorrect, err := a.results.Get(ctx, cacheKey, otter.LoaderFunc[[sha256.Size]byte, bool](compare))
	if err == nil && !isCorrect {
		return NewLoginError(name)
	}
	return err
}

// StartConversation starts a SCRAM-SHA-256 exchange. If the server offered SCRAM-SHA-256-PLUS, certificateHash is the
// tls-server-end-point channel binding data; otherwise it is nil.
func (a *Authenticator) StartConversation(name string, verifier, certificateHash []byte) (*Conversation, error) {
	credentials, err := a.getCredentials(name, verifier)
	if err != nil {
		return nil, err
	}
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) { return credentials, nil })
	if err != nil {
		return nil, err
	}
	var binding scram.ChannelBinding
	if certificateHash != nil {
		binding = scram.ChannelBinding{Type: scram.ChannelBindingTLSServerEndpoint, Data: certificateHash}
	}
	return &Conversation{name: name, exchange: server.NewConversationWithChannelBinding(binding)}, nil
}

// getCredentials decodes verifier, or derives credentials that no password matches if it is nil.
func (a *Authenticator) getCredentials(name string, verifier []byte) (scram.StoredCredentials, error) {
	if verifier != nil {
		return decodeVerifier(verifier)
	}
	salt, key := a.computeDigest("salt", name), a.computeDigest("key", name)
	return scram.StoredCredentials{
		KeyFactors: scram.KeyFactors{Salt: string(salt[:saltLength]), Iters: a.iterationCount},
		StoredKey:  key[:],
		ServerKey:  key[:],
	}, nil
}

// computeDigest returns a keyed hash of parts. Only the last part may vary in length.
func (a *Authenticator) computeDigest(parts ...string) [sha256.Size]byte {
	hash := hmac.New(sha256.New, a.secret)
	hash.Write([]byte(strings.Join(parts, "\x00")))
	return [sha256.Size]byte(hash.Sum(nil))
}

// Conversation is the server side of one SCRAM exchange.
type Conversation struct {
	name     string
	exchange *scram.ServerConversation
}

// RespondToFirst returns the server-first-message, or SQLSTATE 08P01 for a malformed client-first-message.
func (c *Conversation) RespondToFirst(clientFirst []byte) ([]byte, error) {
	serverFirst, err := c.exchange.Step(string(clientFirst))
	if err != nil {
		return nil, sqlstate.Errorf(sqlstate.ProtocolViolation, "malformed SCRAM message").WithDetail("%v", err)
	}
	return []byte(serverFirst), nil
}

// RespondToFinal returns the server-final-message if the client has proven the password, or else SQLSTATE 28P01.
func (c *Conversation) RespondToFinal(clientFinal []byte) ([]byte, error) {
	serverFinal, err := c.exchange.Step(string(clientFinal))
	if err != nil || !c.exchange.Valid() {
		return nil, NewLoginError(c.name)
	}
	return []byte(serverFinal), nil
}
