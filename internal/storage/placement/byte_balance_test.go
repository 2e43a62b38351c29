package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/keys"
)

func TestLargeRangesSpreadOverNewNodesByBytes(t *testing.T) {
	for _, nodeCount := range []int{5, 20} {
		m := newModel(t, Config{}, "0", "1", "2")
		m.runUntilStable()
		var totalBytes int64
		for index := range 8 * nodeCount {
			prefix := m.setLoad(fmt.Sprint("large", index), 0)
			m.split(keys.MakePrefixEnd(prefix))
			m.split(prefix)
			sizeBytes := int64(1) << (29 + index%6)
			m.findRange(prefix).size.Bytes, totalBytes = sizeBytes, totalBytes+3*sizeBytes
		}
		for index := 3; index < nodeCount; index++ {
			m.addNode(fmt.Sprint(index % 5))
		}
		m.runUntilStable()
		m.requireReplicas(3, 3)
		for nodeID, load := range m.computeLoads() {
			require.Less(t, float64(load.SizeBytes)/float64(totalBytes)*float64(nodeCount), 1.25, "share of node %d among %d", nodeID, nodeCount)
		}
	}
}
