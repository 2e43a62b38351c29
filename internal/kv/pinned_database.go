package kv

import (
	"context"
	"errors"
)

// ErrNameReused means that the database of a PinnedDatabase was deleted, and another one has its name. The request had no effect on that one.
var ErrNameReused = errors.New("the database was deleted, and its name now belongs to another one")

// PinnedDatabase identifies one of the databases that have had Name.
type PinnedDatabase struct {
	Name string
	// CreationVersion is the result of Header.GetCreationVersion.
	CreationVersion Version
}

type pinnedDatabaseKey struct{}

// WithPinnedDatabase returns a context in which the methods of Cluster that read or change an existing database of pinned.Name
// return ErrNameReused if it has another creation version.
func WithPinnedDatabase(ctx context.Context, pinned PinnedDatabase) context.Context {
	return context.WithValue(ctx, pinnedDatabaseKey{}, pinned)
}

// GetPinnedDatabase returns the argument of WithPinnedDatabase.
func GetPinnedDatabase(ctx context.Context) (pinned PinnedDatabase, isPinned bool) {
	pinned, isPinned = ctx.Value(pinnedDatabaseKey{}).(PinnedDatabase)
	return pinned, isPinned
}
