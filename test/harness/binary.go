// Package harness runs real baltradb processes for end-to-end tests. A package that uses it calls Main from TestMain.
package harness

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// binaryDirectory exists while Main runs.
var binaryDirectory string

// Main runs a package's tests, and then removes the binary that they built.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "baltradb-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// GetExecutable returns the path of the baltradb binary, which it builds on the first call.
func GetExecutable(t testing.TB) string {
	require.NotEmpty(t, binaryDirectory, "TestMain must call harness.Main")
	executable, err := buildExecutable()
	require.NoError(t, err)
	return executable
}

var buildExecutable = sync.OnceValues(func() (string, error) {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	root := filepath.Dir(strings.TrimSpace(string(moduleFile)))
	// `go test` caches a result until a file or directory that the test has read changes.
	for _, directory := range []string{"cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	executable := filepath.Join(binaryDirectory, "baltradb")
	command := exec.Command("go", "build", "-buildvcs=false", "-o", executable, "./cmd/baltradb")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building baltradb: %w\n%s", err, output)
	}
	return executable, nil
})

// RunCommand runs baltradb to its end, and returns its standard output. An error holds its standard error.
func RunCommand(t testing.TB, arguments ...string) (string, error) {
	var standardError bytes.Buffer
	command := exec.CommandContext(t.Context(), GetExecutable(t), arguments...)
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("baltradb %s: %w\n%s", strings.Join(arguments, " "), err, &standardError)
	}
	return string(output), err
}
