package backup

import (
	"cmp"
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/baltra/baltradb/internal/backup/manifest"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/panics"
)

const (
	// A node verifies at most verifiedSizePerSecond, after a burst of verificationBurstSize. Each request counts as verificationRequestSize.
	verifiedSizePerSecond, verificationBurstSize, verificationRequestSize = 2 << 20, 256 << 20, 1 << 20
	// It starts after firstVerificationDelay, and rests for minVerificationPause between two passes. Each segment of the manifest adds
	// listedSegmentPause, so that the rate of its listings does not grow with the cluster.
	firstVerificationDelay, minVerificationPause, listedSegmentPause = time.Minute, 10 * time.Minute, time.Second
	// A pass starts at one of verificationPartCount positions in the key space.
	verificationPartCount = 4096
)

// verifyPeriodically checks the backup of the led databases, until ctx ends.
func (u *Uploader) verifyPeriodically(ctx context.Context) {
	store := u.config.Store.SelectCluster(u.config.Store.clusterID)
	store.bucket, store.requestedSize = throttledBucket{bucket: store.bucket, limiter: rate.NewLimiter(verifiedSizePerSecond, verificationBurstSize)}, semaphore.NewWeighted(maxRequestedSize)
	for pause := firstVerificationDelay; ; {
		select {
		case <-time.After(pause):
		case <-u.maintenance.verificationRequests:
		case <-ctx.Done():
			return
		}
		var segmentCount int
		err := panics.Catch(func() (err error) {
			segmentCount, err = u.verifyLedSpans(ctx, store)
			return err
		})
		if err != nil {
			u.reportFailure(ctx, err)
		}
		pause = minVerificationPause + time.Duration(segmentCount)*listedSegmentPause
	}
}

// verifyLedSpans omits the keys whose checkpoint is due.
func (u *Uploader) verifyLedSpans(ctx context.Context, store *Store) (segmentCount int, _ error) {
	if u.storeIDs.Load() == nil {
		return 0, nil
	}
	epoch := u.selectCheckpointEpoch()
	dueSpans := epoch.listDueSpans(u.node)
	var spans []keys.Span
	for _, led := range u.node.ListLedSpans() {
		for _, span := range led.Intersect(keys.DatabasesSpan).Subtract(dueSpans) {
			spans = appendSpan(spans, span)
		}
	}
	if len(spans) == 0 {
		return 0, nil
	}
	content, err := store.loadContent(ctx, u.config.Client.GetHashKey(), spans...)
	if err != nil {
		return 0, err
	}
	v := store.newVerification()
	v.observeRepairs = func(defectCount int) {
		u.maintenance.damageCount.Add(int64(defectCount))
		u.config.Logger.Error("the backup store has lost or corrupted objects, so their databases are uploaded again; `backup verify` lists the lost history", "defect_count", defectCount)
	}
	// A pass can take days, so a node that restarts must not always begin with the same keys.
	var parts []keys.Span
	for index := range verificationPartCount {
		for _, span := range spans {
			if part := span.Intersect(manifest.MakePartSpan(index, verificationPartCount)); !part.IsEmpty() {
				parts = append(parts, part)
			}
		}
	}
	firstKey := parts[int(generateNonce())%len(parts)].Start
	for _, half := range []keys.Span{{Start: firstKey, End: keys.DatabasesSpan.End}, {Start: keys.DatabasesSpan.Start, End: firstKey}} {
		for index := 0; index < len(spans) && err == nil; index++ {
			err = v.verifySpan(ctx, content, spans[index].Intersect(half))
		}
	}
	return content.manifest.ListedSegmentCount, cmp.Or(err, v.repairError)
}

// throttledBucket limits the rate of reads.
type throttledBucket struct {
	bucket
	limiter *rate.Limiter
}

func (b throttledBucket) visitKeys(ctx context.Context, prefix string, isShallow bool, visit func(listedKey) error) error {
	if err := b.limiter.WaitN(ctx, verificationRequestSize); err != nil {
		return err
	}
	return b.bucket.visitKeys(ctx, prefix, isShallow, visit)
}

func (b throttledBucket) getSize(ctx context.Context, key string) (int64, error) {
	if err := b.limiter.WaitN(ctx, verificationRequestSize); err != nil {
		return 0, err
	}
	return b.bucket.getSize(ctx, key)
}

// openRange pays for the first verificationRequestSize bytes with the request.
func (b throttledBucket) openRange(ctx context.Context, key string, offset, size int64) (io.ReadCloser, error) {
	if err := b.limiter.WaitN(ctx, verificationRequestSize); err != nil {
		return nil, err
	}
	response, err := b.bucket.openRange(ctx, key, offset, size)
	if err != nil {
		return nil, err
	}
	return &throttledResponse{ReadCloser: response, ctx: ctx, limiter: b.limiter, allowedSize: verificationRequestSize}, nil
}

type throttledResponse struct {
	io.ReadCloser
	ctx         context.Context
	limiter     *rate.Limiter
	allowedSize int
}

func (r *throttledResponse) Read(buffer []byte) (int, error) {
	if r.allowedSize == 0 {
		if err := r.limiter.WaitN(r.ctx, verificationRequestSize); err != nil {
			return 0, err
		}
		r.allowedSize = verificationRequestSize
	}
	count, err := r.ReadCloser.Read(buffer[:min(len(buffer), r.allowedSize)])
	r.allowedSize -= count
	return count, err
}
