// Package tokens stores scoped admin tokens in the system database. See journal/scoped-tokens.md.
package tokens

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

const (
	// A secret is secretPrefix, a random text, an underscore, and macSize bytes of a MAC in hexadecimal.
	secretPrefix = "bdt_"
	macSize      = 8
	// An ID is idSize bytes of the secret's hash in hexadecimal, so no stored value reveals a secret.
	idSize = 16

	indexID = keys.FirstUserIndexID + 9
)

// ErrNotFound means that a token was never created, has been revoked, or predates a recovery of the system range.
var ErrNotFound = errors.New("token does not exist")

// Token is stored as JSON under its ID.
type Token struct {
	ID        string `json:"-"`
	Scope     string
	Label     string `json:",omitempty"`
	CreatedAt time.Time
	// Database is nil unless the token is limited to one database and its Clones.
	Database *kv.PinnedDatabase `json:",omitempty"`
	Clones   []Clone            `json:",omitempty"`
	// RecoveryEpoch is the value of keys.RecoveryEpochID at the creation. A recovery may have lost the token's revocation, so the token
	// is valid only in that epoch.
	RecoveryEpoch []byte `json:",omitempty"`
}

// Store has no cache, so a revocation is in force on every node when it returns. It is safe for concurrent use.
type Store struct {
	cluster kv.Cluster
	macKey  []byte
}

// NewStore returns the tokens of cluster. macKey is the same on all of its query nodes.
func NewStore(cluster kv.Cluster, macKey []byte) *Store {
	return &Store{cluster: cluster, macKey: macKey}
}

func (s *Store) makeSecret(randomText string) string {
	mac := hmac.New(sha256.New, s.macKey)
	mac.Write([]byte(secretPrefix + randomText))
	return secretPrefix + randomText + "_" + hex.EncodeToString(mac.Sum(nil)[:macSize])
}

// DeriveID returns the ID of secret, and whether this cluster has generated secret. It sends no request, so an unauthenticated
// client causes no load on the system range. Only Get tells whether the token is valid.
func (s *Store) DeriveID(secret string) (id string, isAuthentic bool) {
	randomText, _, _ := strings.Cut(strings.TrimPrefix(secret, secretPrefix), "_")
	hash := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(hash[:idSize]), hmac.Equal([]byte(secret), []byte(s.makeSecret(randomText)))
}

func makeKey(id string) []byte { return append(keys.AppendIndexID(nil, indexID), id...) }

func decodeToken(id string, value []byte) (Token, error) {
	token := Token{ID: id}
	err := json.Unmarshal(value, &token)
	return token, err
}

// readRecoveryEpoch returns nil before the first recovery of the system range.
func readRecoveryEpoch(ctx context.Context, txn kv.Txn) ([]byte, error) {
	results, err := txn.Read(ctx, []kv.Read{{Start: keys.AppendIndexID(nil, keys.RecoveryEpochID)}}, kv.ReadOptions{})
	if err != nil || len(results[0].Pairs) == 0 {
		return nil, err
	}
	return bytes.Clone(results[0].Pairs[0].Value), nil
}

func readToken(ctx context.Context, txn kv.Txn, id string) (Token, error) {
	if len(id) != hex.EncodedLen(idSize) {
		return Token{}, ErrNotFound
	}
	results, err := txn.Read(ctx, []kv.Read{{Start: makeKey(id)}}, kv.ReadOptions{})
	if err != nil {
		return Token{}, err
	} else if len(results[0].Pairs) == 0 {
		return Token{}, ErrNotFound
	}
	token, err := decodeToken(id, results[0].Pairs[0].Value)
	if err != nil {
		return Token{}, err
	}
	if epoch, err := readRecoveryEpoch(ctx, txn); err != nil {
		return Token{}, err
	} else if !bytes.Equal(epoch, token.RecoveryEpoch) {
		return Token{}, ErrNotFound
	}
	return token, nil
}

func writeToken(txn kv.Txn, token Token) error {
	value, err := json.Marshal(token)
	if err != nil {
		return err
	}
	return txn.Put(makeKey(token.ID), value)
}

// runTransaction calls execute and commits, again after each conflict.
func (s *Store) runTransaction(ctx context.Context, execute func(kv.Txn) error) error {
	for {
		txn := s.cluster.OpenSystemDatabase().Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter()})
		err := execute(txn)
		if err == nil {
			_, err = txn.Commit(ctx)
		}
		txn.Rollback()
		if !errors.Is(err, kv.ErrConflict) || ctx.Err() != nil {
			return err
		}
	}
}

// Create stores token under a new ID, and returns it with its secret.
func (s *Store) Create(ctx context.Context, token Token) (_ Token, secret string, _ error) {
	secret = s.makeSecret(rand.Text())
	token.ID, _ = s.DeriveID(secret)
	token.CreatedAt = time.Now().UTC()
	err := s.runTransaction(ctx, func(txn kv.Txn) (err error) {
		if token.RecoveryEpoch, err = readRecoveryEpoch(ctx, txn); err != nil {
			return err
		}
		return writeToken(txn, token)
	})
	return token, secret, err
}

// Get returns the token with id, or ErrNotFound.
func (s *Store) Get(ctx context.Context, id string) (token Token, err error) {
	err = s.runTransaction(ctx, func(txn kv.Txn) (err error) {
		token, err = readToken(ctx, txn, id)
		return err
	})
	return token, err
}

// Revoke deletes the token with id, or returns ErrNotFound.
func (s *Store) Revoke(ctx context.Context, id string) error {
	return s.runTransaction(ctx, func(txn kv.Txn) error {
		if _, err := readToken(ctx, txn, id); err != nil {
			return err
		}
		return txn.Delete(makeKey(id))
	})
}

// List returns the first limit tokens whose IDs follow afterID, which may be empty.
func (s *Store) List(ctx context.Context, afterID string, limit int) (tokens []Token, err error) {
	err = s.runTransaction(ctx, func(txn kv.Txn) error {
		tokens = nil
		epoch, err := readRecoveryEpoch(ctx, txn)
		if err != nil {
			return err
		}
		for lastID := afterID; len(tokens) < limit; {
			read := kv.Read{Start: makeKey(lastID + "\x00"), End: keys.MakeIndexSpan(indexID).End, Limit: limit - len(tokens)}
			results, err := txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
			if err != nil || len(results[0].Pairs) == 0 {
				return err
			}
			for _, pair := range results[0].Pairs {
				token, err := decodeToken(string(bytes.TrimPrefix(pair.Key, makeKey(""))), pair.Value)
				if err != nil {
					return err
				}
				lastID = token.ID
				if bytes.Equal(epoch, token.RecoveryEpoch) {
					tokens = append(tokens, token)
				}
			}
		}
		return nil
	})
	return tokens, err
}
