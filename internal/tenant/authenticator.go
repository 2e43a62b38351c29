package tenant

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/xdg-go/scram"

	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// passwordCacheSize bounds each cache of cleartext password checks, at about 100 bytes per entry.
	passwordCacheSize = 50_000
	// failureRatePerSecond is the rate of failed logins for one name above which their errors are delayed.
	failureRatePerSecond = 20
	// minFailureDuration is the minimum duration of a failed cleartext check. It hides whether PBKDF2 ran, and so whether
	// the database exists.
	minFailureDuration = 20 * time.Millisecond
)

// passwordKey is a keyed digest of a verifier and a password, so a password change needs no cache invalidation.
type passwordKey = [sha256.Size]byte

// Authenticator checks passwords against verifiers. A nil verifier stands for a database that does not exist: the
// client then sees the same messages, salt stability and response time as with a wrong password. It is safe for
// concurrent use.
type Authenticator struct {
	secret         []byte
	iterationCount int
	// wrongPasswords lets an app that retries an outdated password cost one PBKDF2 run. It is a separate cache so that
	// wrong passwords evict no correct one.
	correctPasswords, wrongPasswords *otter.Cache[passwordKey, struct{}]
	// derivationLocks admits one PBKDF2 run per database to the scheduler's queue, so databases are served round-robin.
	derivationLocks nameLocks
	failurePacer    *RefusalPacer
}

// NewAuthenticator returns an Authenticator. The secret derives the salts of missing databases, so all query nodes
// need the same one.
func NewAuthenticator(secret []byte, options Options) *Authenticator {
	cacheOptions := &otter.Options[passwordKey, struct{}]{MaximumSize: passwordCacheSize}
	return &Authenticator{
		secret:           secret,
		iterationCount:   cmp.Or(options.GeneratedPasswordIterationCount, DefaultIterationCount),
		correctPasswords: otter.Must(cacheOptions),
		wrongPasswords:   otter.Must(cacheOptions),
		failurePacer:     NewRefusalPacer(failureRatePerSecond),
	}
}

// NewLoginError returns the error for a wrong password or a missing database.
func NewLoginError(name string) *sqlstate.Error {
	return sqlstate.Errorf(sqlstate.InvalidPassword, `password authentication failed for user "%s"`, name)
}

// CheckPassword checks a cleartext password, and returns SQLSTATE 28P01 if it is wrong.
func (a *Authenticator) CheckPassword(ctx context.Context, name string, verifiers Verifiers, password string) (isReadOnly bool, err error) {
	startTime := time.Now()
	for index, verifier := range [...][]byte{verifiers.ReadOnly, verifiers.ReadWrite} {
		if verifier == nil {
			continue
		}
		if isCorrect, err := a.matchPassword(ctx, cmp.Or(verifiers.DatabaseName, name), verifier, password); isCorrect || err != nil {
			return index == 0, err
		}
	}
	sleep(ctx, minFailureDuration-time.Since(startTime))
	return false, a.refuseLogin(ctx, name, verifiers.DatabaseName)
}

func (a *Authenticator) matchPassword(ctx context.Context, name string, verifier []byte, password string) (bool, error) {
	expected, err := decodeVerifier(verifier)
	if err != nil || len(password) > MaxRolePasswordLength {
		return false, err
	}
	key := a.computeDigest("password", string(expected.StoredKey), password)
	isCorrect, isKnown := a.findResult(key)
	if isKnown {
		return isCorrect, nil
	}
	err = a.derivationLocks.runExclusively(ctx, name, func() error {
		if isCorrect, isKnown = a.findResult(key); isKnown {
			return nil
		}
		for _, prepared := range listPreparedPasswords(password) {
			actual, err := deriveCredentials(&loginShare, prepared, expected.KeyFactors)
			if err != nil {
				return err
			}
			if isCorrect = hmac.Equal(actual.StoredKey, expected.StoredKey); isCorrect {
				a.correctPasswords.Set(key, struct{}{})
				return nil
			}
		}
		a.wrongPasswords.Set(key, struct{}{})
		return nil
	})
	return isCorrect, err
}

func (a *Authenticator) findResult(key passwordKey) (isCorrect, isKnown bool) {
	if _, isCorrect = a.correctPasswords.GetIfPresent(key); isCorrect {
		return true, true
	}
	_, isKnown = a.wrongPasswords.GetIfPresent(key)
	return false, isKnown
}

func (a *Authenticator) refuseLogin(ctx context.Context, name, databaseName string) error {
	a.failurePacer.DelayRefusal(ctx, cmp.Or(databaseName, name))
	return NewLoginError(name)
}

// StartConversation starts a SCRAM-SHA-256 exchange. If the server offered SCRAM-SHA-256-PLUS, certificateHash is the
// tls-server-end-point channel binding data; otherwise it is nil.
func (a *Authenticator) StartConversation(name string, verifiers Verifiers, certificateHash []byte) (_ *Conversation, err error) {
	conversation, nonce := &Conversation{authenticator: a, name: name, databaseName: verifiers.DatabaseName}, rand.Text()
	if verifiers.DatabaseName != "" {
		name += "\x00" + verifiers.DatabaseName
	}
	conversation.exchange, err = a.startExchange(name, verifiers.ReadWrite, nonce, certificateHash)
	if err == nil && verifiers.ReadOnly != nil {
		conversation.readOnlyExchange, err = a.startExchange(name, verifiers.ReadOnly, nonce, certificateHash)
	}
	return conversation, err
}

func (a *Authenticator) startExchange(name string, verifier []byte, nonce string, certificateHash []byte) (*scram.ServerConversation, error) {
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
	return server.WithNonceGenerator(func() string { return nonce }).NewConversationWithChannelBinding(binding), nil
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
	authenticator      *Authenticator
	name, databaseName string
	exchange           *scram.ServerConversation
	// readOnlyExchange is nil without a read-only password. Its server-first-message equals that of exchange.
	readOnlyExchange *scram.ServerConversation
}

// RespondToFirst returns the server-first-message, or SQLSTATE 08P01 for a malformed client-first-message.
func (c *Conversation) RespondToFirst(clientFirst []byte) ([]byte, error) {
	serverFirst, err := c.exchange.Step(string(clientFirst))
	if err == nil && c.readOnlyExchange != nil {
		_, err = c.readOnlyExchange.Step(string(clientFirst))
	}
	if err != nil {
		return nil, sqlstate.Errorf(sqlstate.ProtocolViolation, "malformed SCRAM message").WithDetail("%v", err)
	}
	return []byte(serverFirst), nil
}

// RespondToFinal returns the server-final-message if the client has proven the password, or else SQLSTATE 28P01.
func (c *Conversation) RespondToFinal(ctx context.Context, clientFinal []byte) ([]byte, error) {
	for _, exchange := range [...]*scram.ServerConversation{c.readOnlyExchange, c.exchange} {
		if exchange == nil {
			continue
		}
		if serverFinal, err := exchange.Step(string(clientFinal)); err == nil && exchange.Valid() {
			return []byte(serverFinal), nil
		}
	}
	return nil, c.authenticator.refuseLogin(ctx, c.name, c.databaseName)
}

// IsReadOnly reports whether the client has proven the read-only password.
func (c *Conversation) IsReadOnly() bool {
	return c.readOnlyExchange != nil && c.readOnlyExchange.Valid()
}
