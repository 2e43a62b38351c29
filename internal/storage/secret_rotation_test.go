package storage

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/control"
	"github.com/baltra/baltradb/internal/rpc"
	"github.com/baltra/baltradb/internal/storage/placement"
	"github.com/baltra/baltradb/test/harness"
)

func TestClusterSecretRotatesNodeByNode(t *testing.T) {
	t.Parallel()
	oldFile, newFile := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "new")
	require.NoError(t, os.WriteFile(oldFile, []byte(strings.Repeat("o", 32)), 0o600))
	require.NoError(t, os.WriteFile(newFile, []byte(strings.Repeat("n", 32)), 0o600))
	c := startCluster(t, 3, oldFile, placement.Config{RangesPerNode: -1})
	for step, files := range [][]string{{oldFile, newFile}, {newFile, oldFile}, {newFile}} {
		for index := range c.configs {
			c.stops[index]()
			c.configs[index].SecretFile, c.configs[index].AcceptedSecretFiles = files[0], files[1:]
			c.startNode(index)
			harness.WaitUntil(t, "all nodes are live", func() bool {
				nodes, err := c.client.ListNodes(harness.NewContext(t))
				return err == nil && len(nodes) == 3 && !slices.ContainsFunc(nodes, func(node control.Node) bool { return !node.IsLive })
			})
			c.createDatabase(fmt.Sprintf("database-%d-%d", step, index))
		}
		c.control.SecretFile, c.control.AcceptedSecretFiles = files[0], files[1:]
		c.connect()
	}
	_, err := control.Connect(harness.NewContext(t), control.Config{JoinAddresses: c.control.JoinAddresses, SecretFile: oldFile})
	require.ErrorIs(t, err, rpc.ErrRefused)
}
