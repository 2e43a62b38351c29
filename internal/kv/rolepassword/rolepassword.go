// Package rolepassword keeps the passwords of a database's roles out of its past states.
//
// The verifiers are keys of their database, so they commit with the statement that sets them, and the backup has them. Like the owner's
// verifier, they are no part of a state that a restore or a clone copies: each role name keeps its latest password, and has none in a clone.
package rolepassword

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sqlstate"
)

var span = keys.MakeIndexSpan(keys.RolePasswordIndexID)

// ReadCommitted is exempt from the budget and from suspension, so its outcome tells a client without a password nothing.
func ReadCommitted(ctx context.Context, database kv.Database, read kv.Read) (pairs []kv.Pair, _ error) {
	txn := database.OpenForOperator().Begin(kv.TxnOptions{Meter: admission.NewUnlimitedMeter(), IsReadOnly: true, IsUrgent: true})
	defer txn.Rollback()
	txn.DescribeStatement(kv.Statement{IsReadOnly: true})
	for {
		results, err := txn.Read(ctx, []kv.Read{read}, kv.ReadOptions{})
		if err != nil {
			return nil, err
		}
		for _, pair := range results[0].Pairs {
			pairs = append(pairs, kv.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
		}
		if read.End == nil || len(results[0].Pairs) == 0 {
			return pairs, txn.Check(ctx)
		}
		read.Start = append(bytes.Clone(pairs[len(pairs)-1].Key), 0)
	}
}

// listCurrent returns the current verifiers of the named database. They stay current while it has schemaVersion.
// It returns kv.ErrLoadAborted if a concurrent restore replaces the incarnation that it reads.
func listCurrent(ctx context.Context, cluster kv.Cluster, name string) (_ []kv.Pair, schemaVersion kv.Version, _ error) {
	database, header, _, err := cluster.OpenDatabase(ctx, name, 0)
	if err != nil {
		return nil, 0, err
	}
	passwords, err := ReadCommitted(ctx, database, kv.Read{Start: span.Start, End: span.End})
	if sqlstate.HasCode(err, sqlstate.AdminShutdown) {
		err = kv.ErrLoadAborted
	} else if sqlstate.HasCode(err, sqlstate.DatabaseDropped) {
		err = kv.ErrDatabaseNotFound
	}
	return passwords, header.SchemaVersion, err
}

// ReadFromState returns the verifiers of state, and reads none of its rows beyond them.
func ReadFromState(state kv.State) (passwords []kv.Pair, _ error) {
	for pairs, err := range state {
		if err != nil {
			return nil, err
		}
		for _, pair := range pairs {
			if bytes.Compare(pair.Key, span.End) >= 0 {
				return passwords, nil
			} else if span.Contains(pair.Key) {
				passwords = append(passwords, kv.Pair{Key: bytes.Clone(pair.Key), Value: bytes.Clone(pair.Value)})
			}
		}
	}
	return passwords, nil
}

// ReplaceInState returns state with passwords instead of its own.
func ReplaceInState(state kv.State, passwords []kv.Pair) kv.State {
	return func(yield func([]kv.Pair, error) bool) {
		pending := passwords
		for pairs, err := range state {
			findKey := func(key []byte) int {
				index, _ := slices.BinarySearchFunc(pairs, key, func(pair kv.Pair, key []byte) int { return bytes.Compare(pair.Key, key) })
				return index
			}
			if start, end := findKey(span.Start), findKey(span.End); start < end || start < len(pairs) && pending != nil {
				pairs, pending = slices.Concat(pairs[:start], pending, pairs[end:]), nil
			}
			if (len(pairs) > 0 || err != nil) && !yield(pairs, err) || err != nil {
				return
			}
		}
		if pending != nil {
			yield(pending, nil)
		}
	}
}

// RestoreDatabase restores state with the current passwords of the named database. It returns kv.ErrLoadAborted if one of them
// changes before the commit.
func RestoreDatabase(ctx context.Context, cluster kv.Cluster, name string, replaced kv.Snapshot, state kv.State) (kv.Snapshot, error) {
	copied, _, err := listCurrent(ctx, cluster, name)
	if err != nil {
		return kv.Snapshot{}, err
	}
	lock, attemptCount := schemaLock{cluster: cluster, name: name}, 0
	defer lock.release()
	return cluster.RestoreDatabaseIf(ctx, name, replaced, ReplaceInState(state, slices.Clone(copied)), func() (kv.Version, error) {
		// The timeout grows until it covers a queue of DDL. The attempts without the lock pass a holder that does not commit.
		if attemptCount > 0 {
			lock.tryAcquire(ctx, time.Duration(attemptCount)*lockTimeoutIncrement)
		}
		attemptCount++
		current, schemaVersion, err := listCurrent(ctx, cluster, name)
		if err != nil || !slices.EqualFunc(copied, current, func(a, b kv.Pair) bool { return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) }) {
			return 0, cmp.Or(err, fmt.Errorf("%w: the password of a role changed during the restore", kv.ErrLoadAborted))
		}
		return schemaVersion, nil
	})
}
