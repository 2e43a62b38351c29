package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/clusterconfig"
)

// The markers of a store that a restore must not use, after its cluster's prefix.
const incompleteMarkerName, sealedMarkerName = "incomplete", "sealed"

// copiedMarkerName overrides incompleteMarkerName, which a concurrent request for the same change can write at any later time.
const copiedMarkerName = "copied"

var (
	errNoEpochMarker = errors.New("the backup store lacks the marker of the cluster's current epoch")
	// ErrSealedStore is a result of Store.CheckRestorable.
	ErrSealedStore = errors.New("the store is sealed: its cluster has changed to another one, which has the later commits and deletions")
	errPartialCopy = errors.New(`the store is incomplete: "baltradb backup set-store" has not finished its copy, so use the former store`)
)

func (s *Store) hasKey(ctx context.Context, key string) (bool, error) {
	_, err := s.getSize(ctx, key)
	return err == nil, ignoreMissingObject(err)
}

// CheckRestorable fails for either store of a change that lacks something which the other has.
func (s *Store) CheckRestorable(ctx context.Context) error {
	if exists, err := s.hasKey(ctx, s.clusterPrefix+incompleteMarkerName); err != nil {
		return err
	} else if exists {
		if isCopied, err := s.hasKey(ctx, s.clusterPrefix+copiedMarkerName); !isCopied {
			return cmp.Or(err, errPartialCopy)
		}
	}
	exists, err := s.hasKey(ctx, s.clusterPrefix+sealedMarkerName)
	if exists {
		return ErrSealedStore
	}
	return err
}

// CheckTargetVersion fails if the backup may have formats that the nodes of a cluster with the active targetVersion do not maintain.
func (s *Store) CheckTargetVersion(ctx context.Context, targetVersion clusterconfig.Version) error {
	if targetVersion >= clusterconfig.ManifestRegistryVersion {
		return nil
	} else if hasRegistry, err := manifest.HasRegistry(ctx, manifestBucket{s}); !hasRegistry {
		return err
	}
	return fmt.Errorf(`the backup has cluster version %d, but the new cluster has version %d; upgrade its nodes, and run "baltradb upgrade finalize"`,
		clusterconfig.ManifestRegistryVersion, targetVersion)
}

func (s *Store) makeEpochPrefix() string { return s.clusterPrefix + "epochs/" }

func (s *Store) makeEpochKey(setting Setting) string {
	return fmt.Sprintf("%s%d.%x", s.makeEpochPrefix(), setting.Epoch, setting.Nonce)
}

// checkEpoch succeeds before the cluster has a Setting.
func (s *Store) checkEpoch(ctx context.Context, setting Setting) error {
	if setting.Epoch == 0 {
		return nil
	} else if exists, err := s.hasKey(ctx, s.makeEpochKey(setting)); exists || err != nil {
		return err
	} else if s.location == setting.NextURL && !setting.IsCopied {
		return fmt.Errorf(`%w: %s has no %s; mount the store, or cancel the copy with "baltradb backup set-store %s"`,
			errNoEpochMarker, s.location, s.makeEpochKey(setting), setting.URL)
	}
	return fmt.Errorf(`%w: %s has no %s; mount the store, or if it is lost, run "baltradb backup set-store --abandon-former"`,
		errNoEpochMarker, s.location, s.makeEpochKey(setting))
}

// fenceEarlierEpochs deletes the other markers up to the epoch of setting.
func (s *Store) fenceEarlierEpochs(ctx context.Context, setting Setting) error {
	return s.visitKeys(ctx, s.makeEpochPrefix(), false, func(listed listedKey) error {
		epochText, _, _ := strings.Cut(strings.TrimPrefix(listed.name, s.makeEpochPrefix()), ".")
		if epoch, _ := strconv.ParseUint(epochText, 10, 64); epoch > setting.Epoch || listed.name == s.makeEpochKey(setting) {
			return nil
		}
		return ignoreMissingObject(s.deleteKey(ctx, listed.name))
	})
}

// sealFormerStore fails for a store without an identity, which may be an empty mount point.
func (s *Store) sealFormerStore(ctx context.Context, setting Setting) error {
	if ids, err := s.listStoreIDs(ctx); err != nil {
		return err
	} else if len(ids) == 0 {
		return fmt.Errorf("the former store %s has no backup of the cluster", s.location)
	} else if err := s.writeMarker(ctx, s.clusterPrefix+sealedMarkerName); err != nil {
		return err
	}
	return s.fenceEarlierEpochs(ctx, setting)
}
