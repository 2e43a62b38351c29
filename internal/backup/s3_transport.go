package backup

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sys/unix"
)

// maxUnsentSize bounds the bytes that the kernel accepts ahead of the link, so that the reads of a request's body follow its progress.
const maxUnsentSize = 128 << 10

// The kernel, the link and its proxies are expected to buffer up to maxBufferedSize bytes of a body, for up to maxDrainDuration.
const maxBufferedSize, maxDrainDuration = 1 << 20, 2 * time.Minute

// estimateDrainDuration returns the time that the buffered bytes of a body need, whose first sentSize bytes have taken elapsed.
// Their progress is invisible: the buffers take further bytes in bursts, and none after the last.
func estimateDrainDuration(sentSize int64, elapsed time.Duration) time.Duration {
	return min(maxDrainDuration, time.Duration(float64(elapsed)*maxBufferedSize/float64(max(maxBufferedSize, sentSize))))
}

func limitUnsentSize(dialer *net.Dialer) {
	dialer.Control = func(_, _ string, connection syscall.RawConn) error {
		return connection.Control(func(descriptor uintptr) {
			// Without the option, only a very slow link is taken for a silent one.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
		})
	}
}

// progressClient fails an HTTP request that transfers nothing for timeout. The time between the reads of a response does not count,
// nor does that of estimateDrainDuration.
type progressClient struct {
	aws.HTTPClient
	timeout time.Duration
	// record gets the time without progress before a response.
	record *stallRecord
}

// Do implements aws.HTTPClient.
func (c progressClient) Do(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	// The transport may still read the request's body after the response has started.
	var isAnswered atomic.Bool
	requestTimer := time.AfterFunc(c.timeout, func() {
		if !isAnswered.Load() {
			cancel(errNoProgress)
		}
	})
	var stallTimer atomic.Pointer[time.Timer]
	stallTimer.Store(time.AfterFunc(stallTime, func() {
		if timer := stallTimer.Load(); timer != nil && !isAnswered.Load() {
			c.record.recordStall()
			timer.Reset(stallRecordInterval)
		}
	}))
	defer stallTimer.Load().Stop()
	request = request.WithContext(ctx)
	if request.Body != nil && request.Body != http.NoBody {
		startTime := time.Now()
		request.Body = &requestBody{ReadCloser: request.Body, recordProgress: func(sentSize int64) {
			requestTimer.Reset(c.timeout + estimateDrainDuration(sentSize, time.Since(startTime)))
			stallTimer.Load().Reset(stallTime)
			c.record.recordProgress()
		}}
	}
	response, err := c.HTTPClient.Do(request)
	isAnswered.Store(true)
	requestTimer.Stop()
	if err != nil {
		defer cancel(nil)
		return nil, explainFailure(ctx, err)
	} else if response.StatusCode < http.StatusInternalServerError {
		c.record.recordProgress()
	}
	response.Body = responseBody{body: response.Body, ctx: ctx, cancel: cancel, timeout: c.timeout}
	return response, nil
}

// progressRetryer repeats a request at once after errNoProgress. That has waited already, and a backoff would hide the stall.
type progressRetryer struct{ aws.Retryer }

// RetryDelay implements aws.Retryer.
func (r progressRetryer) RetryDelay(attempt int, err error) (time.Duration, error) {
	if errors.Is(err, errNoProgress) {
		return 0, nil
	}
	return r.Retryer.RetryDelay(attempt, err)
}

// explainFailure hides the cancellation behind a timeout, which the SDK would not retry.
func explainFailure(ctx context.Context, err error) error {
	if err != nil && errors.Is(context.Cause(ctx), errNoProgress) {
		return errNoProgress
	}
	return err
}

type requestBody struct {
	io.ReadCloser
	recordProgress func(sentSize int64)
	sentSize       int64
}

func (b *requestBody) Read(buffer []byte) (int, error) {
	b.recordProgress(b.sentSize)
	count, err := b.ReadCloser.Read(buffer)
	b.sentSize += int64(count)
	return count, err
}

type responseBody struct {
	body    io.ReadCloser
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timeout time.Duration
}

func (b responseBody) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(b.timeout, func() { b.cancel(errNoProgress) }).Stop()
	count, err := b.body.Read(buffer)
	return count, explainFailure(b.ctx, err)
}

func (b responseBody) Close() error {
	defer b.cancel(nil)
	return b.body.Close()
}
