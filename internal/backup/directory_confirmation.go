package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"github.com/baltra/baltradb/internal/clock"
)

// An empty mount point looks like an emptied store to every node, but a later mount hides what they write to it. So snapshots
// and deletions are acknowledged only in a directory with a confirmation marker. A storage node writes that marker unless another
// directory has taken the path of its last confirmed one. Then only the operator can.

// createdRootKey marks a root directory that was missing, and so is no mount point itself.
const createdRootKey = "created"

var errUnconfirmedDirectory = errors.New("the backup store's directory is not the last one at its path, and may be a mount point")

// DirectoryID identifies the root of a directory store. It has no device numbers, which can change at each mount.
type DirectoryID struct {
	Path               string
	Inode, ParentInode uint64
}

func (b *directoryBucket) identifyRoot(ctx context.Context) (DirectoryID, error) {
	return callFilesystem(ctx, b, func() (DirectoryID, error) {
		var root, parent syscall.Stat_t
		err := syscall.Stat(b.root, &root)
		if err == nil {
			err = syscall.Stat(filepath.Dir(b.root), &parent)
		}
		return DirectoryID{Path: b.root, Inode: root.Ino, ParentInode: parent.Ino}, err
	})
}

func (s *Store) makeConfirmationKey() string { return s.clusterPrefix + "confirmed" }

func (s *Store) hasKey(ctx context.Context, key string) (bool, error) {
	_, err := s.getSize(ctx, key)
	return err == nil, ignoreMissingObject(err)
}

// requireConfirmation fails for a directory store without the marker.
func (s *Store) requireConfirmation(ctx context.Context) error {
	directory, isDirectory := s.bucket.(*directoryBucket)
	if !isDirectory {
		return nil
	} else if isConfirmed, err := s.hasKey(ctx, s.makeConfirmationKey()); isConfirmed || err != nil {
		return err
	}
	return fmt.Errorf("%w; mount the store, or create the file %s to keep this directory", errUnconfirmedDirectory, directory.makePath(s.makeConfirmationKey()))
}

// waitForConfirmation leaves the storage nodes probeTimeout to confirm a new or emptied store.
func (s *Store) waitForConfirmation(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	err := s.requireConfirmation(ctx)
	for err != nil && clock.SystemRuntime.Sleep(ctx, maxFlushPollDelay) == nil {
		if retryError := s.requireConfirmation(ctx); retryError == nil || ctx.Err() == nil {
			err = retryError
		}
	}
	return err
}

// confirmDirectory writes the marker if the store's directory is the last confirmed one, or has another path. Only rounds call it.
func (u *Uploader) confirmDirectory(ctx context.Context) (isNewlyConfirmed bool, _ error) {
	store, last := u.config.Store, u.config.ConfirmedDirectory
	directory, isDirectory := store.bucket.(*directoryBucket)
	if !isDirectory {
		return false, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	current, err := directory.identifyRoot(ctx)
	if err != nil {
		return false, err
	}
	isConfirmed, err := store.hasKey(ctx, store.makeConfirmationKey())
	if err != nil || isConfirmed && current == last {
		return false, err
	}
	isReplaced := !isConfirmed && current.Path == last.Path && current != last
	if isReplaced && current.ParentInode == last.ParentInode {
		isCreated, err := store.hasKey(ctx, createdRootKey)
		if err != nil {
			return false, err
		}
		isReplaced = !isCreated
	}
	// The markers may have been read from another directory than current.
	if again, err := directory.identifyRoot(ctx); err != nil || again != current {
		return false, err
	} else if isReplaced {
		if err := store.requireConfirmation(ctx); err != nil {
			u.reportFailure(ctx, err)
		}
		return false, nil
	} else if err := store.writeMarker(ctx, store.makeConfirmationKey()); err != nil {
		return false, err
	}
	if u.config.SaveConfirmedDirectory != nil {
		if err := u.config.SaveConfirmedDirectory(current); err != nil {
			return false, err
		}
	}
	u.config.ConfirmedDirectory = current
	return true, nil
}
