package manifest

import (
	"context"
	"fmt"
	"strconv"
)

// A length marker is an empty object whose name states how many sequence numbers of a log are durable. A log has one from before its
// first segment, so no loss of a log's newest objects looks like a shorter log. Markers are replaced and never overwritten, because
// some stores allow one write per key and second.

func (id logID) makeMarkerKey(length uint64) string {
	return fmt.Sprintf("%s%v.%08x", markerPrefix, id, length)
}

// listLengths returns the highest marked length of each log whose name starts with namePrefix.
func listLengths(ctx context.Context, bucket Bucket, namePrefix string) (map[logID]uint64, error) {
	lengths := map[logID]uint64{}
	return lengths, bucket.ListKeys(ctx, markerPrefix+namePrefix, false, func(name string, _ int64) {
		if log, field, isValid := cutLogID(namePrefix + name); isValid {
			// A marker without a length states zero.
			length, _ := strconv.ParseUint(field, 16, 64)
			lengths[log] = max(lengths[log], length)
		}
	})
}
