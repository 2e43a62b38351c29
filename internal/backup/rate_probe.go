package backup

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

const (
	// rateProbeSize takes one second at initialUploadRate.
	rateProbeSize = initialUploadRate
	// rateProbeInterval is the minimum time between two probes of a node.
	rateProbeInterval = time.Minute
)

// RequestRateProbe asks for a lower bound on the link's rate. The objects of compressible changes are too small to show one.
func (u *Uploader) RequestRateProbe() { sendSignal(u.rateProbeRequests) }

// serveRateProbes runs until ctx ends. It ignores errors, because the rounds report a failing store.
func (u *Uploader) serveRateProbes(ctx context.Context) {
	serveRequests(ctx, u, u.rateProbeRequests, func(struct{}) error {
		if roundError := u.roundError.Load(); roundError != nil && *roundError == nil {
			u.probeUploadRate(ctx)
			_ = clock.SystemRuntime.Sleep(ctx, rateProbeInterval)
		}
		return nil
	})
}

func (u *Uploader) probeUploadRate(ctx context.Context) {
	// A link may compress.
	data := make([]byte, rateProbeSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	startTime := time.Now()
	if err := (manifestBucket{store: u.config.Store}).WriteObject(ctx, probeName, data); err == nil {
		u.measureUploadRate(&objectWriter{size: rateProbeSize, duration: time.Since(startTime)})
	}
}
