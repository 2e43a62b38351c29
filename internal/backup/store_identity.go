package backup

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
)

// An identity is its creation time in Unix milliseconds, followed by storeIDNonceBitCount random bits. One of storage
// format 2 is 32 random bits.
const storeIDNonceBitCount = 20

func makeStoreID(now int64) uint64 {
	return uint64(time.UnixMicro(now).UnixMilli())<<storeIDNonceBitCount | uint64(generateNonce())%(1<<storeIDNonceBitCount)
}

func hasCommonID(left, right []uint64) bool {
	return slices.ContainsFunc(left, func(id uint64) bool { return slices.Contains(right, id) })
}

func (s *Store) makeIdentityKey(id uint64) string {
	return s.makeIdentityPrefix() + strconv.FormatUint(id, 10)
}

func (s *Store) makeIdentityPrefix() string { return s.clusterPrefix + "identity/" }

func (s *Store) listStoreIDs(ctx context.Context) (ids []uint64, err error) {
	err = s.visitNames(ctx, s.makeIdentityPrefix(), func(listed listedKey) bool {
		if id, err := strconv.ParseUint(listed.name, 10, 64); err == nil {
			ids = append(ids, id)
		}
		return true
	})
	return ids, err
}

// getIdentityTime returns the creation time of storeID in Unix microseconds, or zero for storage format 2.
func getIdentityTime(storeID uint64) int64 {
	if storeID <= math.MaxUint32 {
		return 0
	}
	return time.UnixMilli(int64(storeID >> storeIDNonceBitCount)).UnixMicro()
}

// selectCurrentIDs removes the identities that were not added concurrently with the newest, and so were copied from a former store.
func selectCurrentIDs(ids []uint64) []uint64 {
	if len(ids) == 0 {
		return nil
	}
	minTime := getIdentityTime(slices.Max(ids)) - probeTimeout.Microseconds()
	return slices.DeleteFunc(ids, func(id uint64) bool { return getIdentityTime(id) < minTime })
}

// loadStoreIDs returns the current identities of the store, at least one. A store that follows no Setting gets one if it has none.
func (s *Store) loadStoreIDs(ctx context.Context, now int64) ([]uint64, error) {
	if cluster := s.cluster; cluster != nil {
		return cluster.loadStoreIDs(ctx)
	}
	ids, err := s.listStoreIDs(ctx)
	if err != nil || len(ids) > 0 {
		return selectCurrentIDs(ids), err
	}
	id := makeStoreID(now)
	return []uint64{id}, s.writeMarker(ctx, s.makeIdentityKey(id))
}

// loadStoreIDs is Store.loadStoreIDs within probeTimeout.
func (c *Config) loadStoreIDs(ctx context.Context) ([]uint64, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, probeTimeout, errNoProgress)
	defer cancel()
	return c.Store.loadStoreIDs(ctx, c.getTime())
}

// checkIdentity follows a write. It fails if the store no longer has the identity id.
func (s *Store) checkIdentity(ctx context.Context, id uint64) error {
	if cluster := s.cluster; cluster != nil {
		// The write has checked its epoch.
		if !slices.Contains(cluster.GetSetting().StoreIDs, id) {
			return errFormerIdentity
		}
	} else if _, err := s.getSize(ctx, s.makeIdentityKey(id)); err != nil {
		return fmt.Errorf("read the identity of the backup store: %w", err)
	}
	return nil
}
