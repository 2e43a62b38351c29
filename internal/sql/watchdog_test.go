package sql

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission/thread"
)

// An interrupt would leave a mutex locked. A coroutine that changes threads while one is locked ends the process,
// so the only coroutines are the event loop's, and only the meter, which tells them, locks a thread.
func TestInterruptiblePackagesTakeNoLock(t *testing.T) {
	listing, err := exec.Command("go", "list", "-deps", "-f", "{{.ImportPath}} {{.Dir}}{{range .GoFiles}} {{.}}{{end}}", "../querynode").Output()
	require.NoError(t, err)
	lockCall := regexp.MustCompile(`\.(Try)?R?Lock\(\)`)
	var lockingFiles, coroutineFiles, threadLockingFiles []string
	for line := range strings.Lines(string(listing)) {
		fields := strings.Fields(line)
		path, class := fields[0], classifyPackage(fields[0])
		for _, name := range fields[2:] {
			content, err := os.ReadFile(filepath.Join(fields[1], name))
			require.NoError(t, err)
			if (class == thread.Disposable || class == thread.Library) && lockCall.Match(content) {
				lockingFiles = append(lockingFiles, path+"/"+name)
			}
			if name, isInternal := strings.CutPrefix(path+"/"+name, internalPath); isInternal {
				if strings.Contains(string(content), "iter.Pull") {
					coroutineFiles = append(coroutineFiles, name)
				}
				if strings.Contains(string(content), "runtime.LockOSThread()") {
					threadLockingFiles = append(threadLockingFiles, name)
				}
			}
		}
	}
	require.Equal(t, []string{"math/big/natconv.go"}, lockingFiles, "only lockingFunction may lock")
	require.Equal(t, []string{"eventloop/coroutine.go"}, coroutineFiles)
	require.Equal(t, []string{"admission/cpu.go"}, threadLockingFiles)
}
