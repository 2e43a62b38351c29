package backup

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"time"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"

	"github.com/baltra/baltradb/internal/clock"
)

const (
	// commandReadRetryTimeout outlasts a restart of the store, or the time that S3 takes to scale after "503 Slow Down".
	commandReadRetryTimeout                = 2 * time.Minute
	firstReadRetryDelay, maxReadRetryDelay = 100 * time.Millisecond, 5 * time.Second
)

// readRetrier repeats the reads that the SDK's own three attempts have not completed. The zero value repeats none.
type readRetrier struct {
	timeout time.Duration
	// hasSucceeded keeps a wrong endpoint from waiting for timeout.
	hasSucceeded atomic.Bool
}

// EnableReadRetries lets the reads of an S3 store outlast an outage, so that one of millions does not end a command. Nodes do not
// use it, because they repeat their whole jobs and report each failure. Call it before the first request.
func (s *Store) EnableReadRetries() {
	if opened, isS3 := s.bucket.(*s3Bucket); isS3 {
		opened.reads.timeout = commandReadRetryTimeout
	}
}

func (r *readRetrier) runRead(ctx context.Context, read func() error) error {
	deadline := time.Now().Add(r.timeout)
	for delay := firstReadRetryDelay; ; delay = min(2*delay, maxReadRetryDelay) {
		err := read()
		if err == nil {
			r.hasSucceeded.Store(true)
			return nil
		} else if isRejectedRequest(err) || !r.hasSucceeded.Load() || !time.Now().Before(deadline) || clock.SystemRuntime.Sleep(ctx, delay) != nil {
			return err
		}
	}
}

// isRejectedRequest reports whether the store has given an answer that a repetition would get too, such as 403 or 404.
func isRejectedRequest(err error) bool {
	response, hasResponse := errors.AsType[*awshttp.ResponseError](err)
	if !hasResponse {
		return false
	}
	status := response.HTTPStatusCode()
	return status >= http.StatusMultipleChoices && status < http.StatusInternalServerError && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests
}
