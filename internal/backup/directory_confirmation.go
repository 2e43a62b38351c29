package backup

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/baltra/baltradb/internal/clock"
	"github.com/baltra/baltradb/internal/control"
)

// An empty mount point looks like an emptied store to every node, but a later mount hides what they write to it. So snapshots
// and deletions are acknowledged only in a directory with a confirmation marker. A storage node writes that marker unless another
// directory has taken the path of its last confirmed one. Then only the operator can.
//
// The former files below a mount point have that marker too. So a node adds a random lineage marker to a copy that takes
// the path, and withdraws the confirmation of a directory that has only the earlier ones.

// createdRootKey marks a root directory that was missing, and so is no mount point itself.
const createdRootKey = "created"

var errUnconfirmedDirectory = errors.New("the backup store's directory is not the last one at its path, and may be a mount point")

// DirectoryID identifies the root of a directory store. It has no device numbers, which can change at each mount.
type DirectoryID struct {
	Path               string
	Inode, ParentInode uint64
}

// ConfirmedDirectory is the last directory that a node has found or made confirmed.
type ConfirmedDirectory struct {
	DirectoryID
	// Lineage holds the names of its lineage markers at that time.
	Lineage []string `json:",omitempty"`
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

func (s *Store) makeLineagePrefix() string { return s.clusterPrefix + "lineage/" }

func (s *Store) listLineage(ctx context.Context) (names []string, err error) {
	err = s.visitNames(ctx, s.makeLineagePrefix(), func(listed listedKey) bool {
		names = append(names, listed.name)
		return true
	})
	return names, err
}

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

// withdrawFormerConfirmation unconfirms the store's directory if the last confirmed one is a copy of it. It returns that directory.
func (u *Uploader) withdrawFormerConfirmation(ctx context.Context) (current DirectoryID, err error) {
	store, last := u.config.Store, u.confirmedDirectory.Load()
	directory, isDirectory := store.bucket.(*directoryBucket)
	if !isDirectory {
		return current, nil
	} else if current, err = directory.identifyRoot(ctx); err != nil || current == last.DirectoryID || current.Path != last.Path {
		return current, err
	}
	lineage, err := store.listLineage(ctx)
	hasOtherName := slices.ContainsFunc(lineage, func(name string) bool { return !slices.Contains(last.Lineage, name) })
	if err != nil || hasOtherName || len(lineage) == 0 || len(lineage) == len(last.Lineage) {
		return current, err
	}
	// The lineage goes last, so a confirmation marker without one is the operator's.
	withdrawnKeys := []string{createdRootKey, store.makeConfirmationKey()}
	for _, name := range lineage {
		withdrawnKeys = append(withdrawnKeys, store.makeLineagePrefix()+name)
	}
	for _, key := range withdrawnKeys {
		if err := store.deleteKey(ctx, key); ignoreMissingObject(err) != nil {
			return current, err
		}
	}
	return current, nil
}

// extendLineage adds a marker to the directory if it has none, or isCopy is set. It returns the names of all.
func (s *Store) extendLineage(ctx context.Context, isCopy bool) ([]string, error) {
	names, err := s.listLineage(ctx)
	if err != nil || len(names) > 0 && !isCopy {
		return names, err
	}
	name := strconv.FormatUint(uint64(generateNonce()), 10)
	return append(names, name), s.writeMarker(ctx, s.makeLineagePrefix()+name)
}

// isReplacement reports whether current has taken the path of the last confirmed directory, and may be a mount point.
func (u *Uploader) isReplacement(ctx context.Context, current DirectoryID) (bool, error) {
	last := u.confirmedDirectory.Load().DirectoryID
	if current.Path != last.Path || current == last {
		return false, nil
	} else if current.ParentInode != last.ParentInode {
		return true, nil
	}
	isCreated, err := u.config.Store.hasKey(ctx, createdRootKey)
	return !isCreated, err
}

// inspectDirectory returns control.StoreReport.IsDirectoryReplaced.
func (u *Uploader) inspectDirectory(ctx context.Context) (bool, error) {
	directory, isDirectory := u.config.Store.bucket.(*directoryBucket)
	if !isDirectory {
		return false, nil
	}
	current, err := directory.identifyRoot(ctx)
	if err != nil {
		return false, err
	}
	return u.isReplacement(ctx, current)
}

// confirmDirectory writes the marker unless this node or a witness with one of storeIDs finds the directory replaced. Only rounds call it.
func (u *Uploader) confirmDirectory(ctx context.Context, storeIDs []uint64) (isNewlyConfirmed bool, _ error) {
	store, last := u.config.Store, u.confirmedDirectory.Load().DirectoryID
	directory, isDirectory := store.bucket.(*directoryBucket)
	if !isDirectory {
		return false, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	current, err := u.withdrawFormerConfirmation(ctx)
	if err != nil {
		return false, err
	}
	isConfirmed, err := store.hasKey(ctx, store.makeConfirmationKey())
	if err != nil || isConfirmed && current == last {
		return false, err
	}
	var isReplaced bool
	if !isConfirmed {
		if isReplaced, err = u.isReplacement(ctx, current); err != nil {
			return false, err
		}
		// A new node has no last directory, and one that was down may have an outdated one.
		isReplaced = isReplaced || slices.ContainsFunc(u.config.AskWitnesses(ctx, control.StoreQuery{ChecksDirectory: true}), func(report control.StoreReport) bool {
			return report.IsDirectoryReplaced && hasCommonID(report.StoreIDs, storeIDs)
		})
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
	confirmed := ConfirmedDirectory{DirectoryID: current}
	if confirmed.Lineage, err = store.extendLineage(ctx, current.Path == last.Path && current != last); err != nil {
		return false, err
	} else if u.config.SaveConfirmedDirectory != nil {
		if err := u.config.SaveConfirmedDirectory(confirmed); err != nil {
			return false, err
		}
	}
	u.confirmedDirectory.Store(&confirmed)
	return true, nil
}
