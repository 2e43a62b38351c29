// Package e2e tests the binary as its users see it: through SQL clients, the admin API and the command line.
package e2e

import (
	"testing"

	"github.com/baltra/baltradb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
