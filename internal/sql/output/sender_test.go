package output

import (
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSendTimeoutAppliesToEachPiece(t *testing.T) {
	for name, testCase := range map[string]struct {
		timeout, readInterval time.Duration
		isAborted             bool
		expected              error
	}{
		"slow reader":                   {timeout: time.Minute, readInterval: 50 * time.Second},
		"stalled reader":                {timeout: time.Minute, readInterval: 70 * time.Second, expected: os.ErrDeadlineExceeded},
		"no timeout":                    {readInterval: time.Hour},
		"prompt reader, tiny timeout":   {timeout: time.Millisecond, readInterval: minSendTimeout / 2},
		"slow reader, aborted session":  {timeout: time.Minute, readInterval: abortTimeout / 2, isAborted: true, expected: os.ErrDeadlineExceeded},
		"quick reader, aborted session": {timeout: time.Minute, readInterval: abortTimeout / 20, isAborted: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client, server := net.Pipe()
				defer time.Sleep(2 * testCase.readInterval) // The reader ends.
				defer server.Close()
				sender := Sender{Transport: server}
				go func() {
					for err := error(nil); err == nil; _, err = io.CopyN(io.Discard, client, maxWriteSize) {
						if testCase.isAborted {
							sender.Abort()
						}
						time.Sleep(testCase.readInterval)
					}
				}()
				require.ErrorIs(t, sender.Send(server, make([]byte, 10*maxWriteSize), testCase.timeout), testCase.expected)
			})
		})
	}
}
