package client

import (
	"context"
	"encoding/hex"
	"slices"

	"github.com/baltra/baltradb/internal/admin/adminapi"
	"github.com/baltra/baltradb/internal/keys"
)

// FindNeighbors returns the locations of the names whose databases are, or would be, in the same range as that of the first.
func (c *Cluster) FindNeighbors(ctx context.Context, names []string) ([]adminapi.Location, error) {
	sampleCount := min(len(names), adminapi.MaxLocateNameCount)
	locations, err := c.Admin.LocateDatabases(ctx, names[:sampleCount])
	if err != nil {
		return nil, err
	}
	candidates, err := c.excludeDistantNames(ctx, names[sampleCount:], locations)
	if err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(candidates, adminapi.MaxLocateNameCount) {
		chunkLocations, err := c.Admin.LocateDatabases(ctx, chunk)
		if err != nil {
			return nil, err
		}
		locations = append(locations, chunkLocations...)
	}
	return slices.DeleteFunc(locations, func(location adminapi.Location) bool { return location.RangeID != locations[0].RangeID }), nil
}

// excludeDistantNames omits each name that a key of another range in sample separates from sample[0]. It computes the keys itself,
// because locating a million names takes minutes.
func (c *Cluster) excludeDistantNames(ctx context.Context, names []string, sample []adminapi.Location) (remaining []string, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	affinityMap, err := c.Admin.GetAffinityMap(ctx)
	if err != nil {
		return nil, err
	}
	// The initial bounds are outside of all hexadecimal strings.
	lowerKey, upperKey := "", "g"
	for _, location := range sample {
		switch {
		case location.RangeID == sample[0].RangeID:
		case location.Key < sample[0].Key:
			lowerKey = max(lowerKey, location.Key)
		default:
			upperKey = min(upperKey, location.Key)
		}
	}
	for _, name := range names {
		if key := hex.EncodeToString(keys.MakeDatabasePrefix(affinityMap.HashKey, name)); lowerKey < key && key < upperKey {
			remaining = append(remaining, name)
		}
	}
	return remaining, nil
}
