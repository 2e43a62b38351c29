package backup

import (
	"context"
	"errors"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/baltra/baltradb/internal/clock"
)

// maxOutageDuration is the longest outage of the store that must leave no gap.
const maxOutageDuration, outageRetryDelay = 10 * time.Minute, time.Second

type outageToleranceKey struct{}

// withOutageTolerance makes a multipart upload repeat its requests during an outage that starts after delay, until the cluster writes
// to other stores. A long image cannot start again without a gap, since its first version expires.
func (s *Store) withOutageTolerance(ctx context.Context, delay time.Duration) context.Context {
	getEpoch := func() uint64 {
		if s.cluster == nil {
			return 0
		}
		return s.cluster.GetSetting().Epoch
	}
	startTime, epoch := time.Now().Add(delay), getEpoch()
	return context.WithValue(ctx, outageToleranceKey{}, func(failureTime time.Time) bool {
		return !failureTime.Before(startTime) && time.Since(failureTime) < maxOutageDuration && getEpoch() == epoch
	})
}

// outageMiddleware implements withOutageTolerance, each time that retryer has given up.
type outageMiddleware struct{ retryer aws.Retryer }

func (m outageMiddleware) addToStack(stack *middleware.Stack) error {
	if stack.ID() != "UploadPart" && stack.ID() != "CompleteMultipartUpload" {
		return nil
	}
	return stack.Finalize.Insert(m, "Retry", middleware.Before)
}

// ID implements middleware.FinalizeMiddleware.
func (outageMiddleware) ID() string { return "OutageTolerance" }

// HandleFinalize implements middleware.FinalizeMiddleware.
func (m outageMiddleware) HandleFinalize(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
	output, metadata, err := next.HandleFinalize(ctx, input)
	isTolerated, hasTolerance := ctx.Value(outageToleranceKey{}).(func(failureTime time.Time) bool)
	failureTime := time.Now()
	for err != nil && hasTolerance && isTolerated(failureTime) && m.retryer.IsErrorRetryable(err) && clock.SystemRuntime.Sleep(ctx, outageRetryDelay) == nil {
		if rewindError := input.Request.(*smithyhttp.Request).RewindStream(); rewindError != nil {
			return output, metadata, errors.Join(err, rewindError)
		}
		output, metadata, err = next.HandleFinalize(ctx, input)
	}
	return output, metadata, err
}
