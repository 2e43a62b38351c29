package kvclient

import (
	"context"
	"time"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
)

// A commit without a snapshot names a known version as the lower bound of its own. Home finds the outcome of a resent
// commit only while it has all history above that bound.

// knownVersionLifetime is well below the retention of history.
const knownVersionLifetime = time.Minute

// ObserveVersion takes a version that home has just applied, or zero. It tolerates a lost update, since any earlier value
// is valid too.
func (d *database) ObserveVersion(version kv.Version) {
	if uint64(version) >= d.knownVersion.Load() {
		d.knownVersion.Store(uint64(version))
		d.knownVersionExpiresAt.Store(int64(d.client.runtime.Now() + knownVersionLifetime))
	}
}

func (d *database) isKnownVersionExpired() bool {
	return d.client.runtime.Now() >= time.Duration(d.knownVersionExpiresAt.Load())
}

func (d *database) refreshKnownVersion(ctx context.Context) error {
	response, err := d.open(ctx, &message.Request{Body: &message.Open{}})
	if err == nil {
		d.ObserveVersion(response.Version)
	}
	return err
}
