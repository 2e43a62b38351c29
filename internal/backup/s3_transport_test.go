package backup

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/clock"
)

// bufferedLink reads a request's body linkBufferSize bytes ahead of bytesPerSecond, in bursts of linkBurstSize.
type bufferedLink struct {
	bytesPerSecond int64
	// isSilent omits the response. endTime is when the last byte has left the buffer.
	isSilent bool
	endTime  time.Time
}

const linkBufferSize, linkBurstSize = 384 << 10, 128 << 10

func (l *bufferedLink) Do(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	for bufferedSize, _ := io.CopyN(io.Discard, request.Body, linkBufferSize); bufferedSize > 0; {
		if err := clock.SystemRuntime.Sleep(ctx, linkBurstSize*time.Second/time.Duration(l.bytesPerSecond)); err != nil {
			return nil, err
		}
		if bufferedSize -= linkBurstSize; bufferedSize == linkBufferSize-linkBurstSize {
			readSize, _ := io.CopyN(io.Discard, request.Body, linkBurstSize)
			bufferedSize += readSize
		}
	}
	l.endTime = time.Now()
	if l.isSilent {
		<-ctx.Done()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, ctx.Err()
}

const testAttemptTimeout = 10 * time.Second

func (l *bufferedLink) uploadPart() error {
	client := progressClient{HTTPClient: l, timeout: testAttemptTimeout, record: new(stallRecord)}
	response, err := client.Do(httptest.NewRequest(http.MethodPut, "/", bytes.NewReader(make([]byte, minPartSize))))
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func TestPartOnASlowLinkOutlastsItsBufferedBytes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, (&bufferedLink{bytesPerSecond: 15_000}).uploadPart())
	})
}

func TestUnansweredPartFailsAfterItsBufferedBytes(t *testing.T) {
	for bytesPerSecond, maxDelay := range map[int64]time.Duration{10 << 20: testAttemptTimeout + 100*time.Millisecond, 15_000: time.Minute + testAttemptTimeout} {
		synctest.Test(t, func(t *testing.T) {
			link := &bufferedLink{bytesPerSecond: bytesPerSecond, isSilent: true}
			require.ErrorIs(t, link.uploadPart(), errNoProgress)
			require.WithinDuration(t, link.endTime, time.Now(), maxDelay)
		})
	}
}
