package tokens

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/kv"
)

const (
	// MaxCloneCount bounds the existing clones of one token, because each has a budget of its own.
	MaxCloneCount = 20
	// reservationTimeout exceeds the timeout of a request that copies a database.
	reservationTimeout = 2 * time.Hour
)

// ErrTooManyClones means that a creation has had no effect.
var ErrTooManyClones = fmt.Errorf("the token already has %d clones; delete one", MaxCloneCount)

// Clone is a database that a token has created. While its CreationVersion is zero it is only a reservation, which counts toward
// MaxCloneCount and authorizes nothing, because another client may create the name first.
type Clone struct {
	kv.PinnedDatabase
	ReservationID string
	ReservedAt    time.Time
}

// FindDatabase returns the token's database, or its latest clone, that has name.
func (t Token) FindDatabase(name string) (pinned kv.PinnedDatabase, isFound bool) {
	if t.Database != nil && t.Database.Name == name {
		return *t.Database, true
	}
	for _, clone := range t.Clones {
		if clone.Name == name && clone.CreationVersion > pinned.CreationVersion {
			pinned, isFound = clone.PinnedDatabase, true
		}
	}
	return pinned, isFound
}

func (s *Store) updateToken(ctx context.Context, id string, update func(*Token) error) error {
	return s.runTransaction(ctx, func(txn kv.Txn) error {
		token, err := readToken(ctx, txn, id)
		if err == nil {
			err = update(&token)
		}
		if err != nil {
			return err
		}
		return writeToken(txn, token)
	})
}

// mayExist reports whether clone still counts toward MaxCloneCount.
func (s *Store) mayExist(ctx context.Context, clone Clone) bool {
	if clone.CreationVersion == 0 && time.Since(clone.ReservedAt) < reservationTimeout {
		return true
	}
	database, err := s.cluster.GetDatabase(ctx, clone.Name)
	if err != nil {
		return !errors.Is(err, kv.ErrDatabaseNotFound)
	}
	return clone.CreationVersion == 0 || clone.CreationVersion == database.Header.GetCreationVersion()
}

// ReserveClone precedes the creation of a clone by the token with tokenID. It returns ErrTooManyClones at the limit.
func (s *Store) ReserveClone(ctx context.Context, tokenID, name string) (reservationID string, err error) {
	reserved := Clone{PinnedDatabase: kv.PinnedDatabase{Name: name}, ReservationID: rand.Text(), ReservedAt: time.Now().UTC()}
	return reserved.ReservationID, s.updateToken(ctx, tokenID, func(token *Token) error {
		if len(token.Clones) >= MaxCloneCount {
			token.Clones = slices.DeleteFunc(token.Clones, func(clone Clone) bool { return !s.mayExist(ctx, clone) })
		}
		if len(token.Clones) >= MaxCloneCount {
			return ErrTooManyClones
		}
		token.Clones = append(token.Clones, reserved)
		return nil
	})
}

// ConfirmClone adds the created clone to the scope of the token.
func (s *Store) ConfirmClone(ctx context.Context, tokenID, reservationID string, creationVersion kv.Version) error {
	return s.updateToken(ctx, tokenID, func(token *Token) error {
		index := slices.IndexFunc(token.Clones, func(clone Clone) bool { return clone.ReservationID == reservationID })
		if index < 0 {
			return errors.New("the reservation of the clone has expired")
		}
		token.Clones[index].CreationVersion = creationVersion
		return nil
	})
}

// CancelClone follows a creation that is known to have had no effect.
func (s *Store) CancelClone(ctx context.Context, tokenID, reservationID string) error {
	return s.updateToken(ctx, tokenID, func(token *Token) error {
		token.Clones = slices.DeleteFunc(token.Clones, func(clone Clone) bool { return clone.ReservationID == reservationID })
		return nil
	})
}
