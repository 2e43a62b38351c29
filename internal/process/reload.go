package process

import (
	"log/slog"
	"sync"
	"time"

	"github.com/baltra/baltradb/internal/clock"
)

const reloadInterval = time.Second

// reloader holds a value that is loaded from files, and loads it again when a caller finds it older than
// reloadInterval. A load that fails, as in the middle of a file's replacement, leaves the last value in use.
type reloader[Value any] struct {
	load   func() (Value, error)
	clock  clock.Clock
	logger *slog.Logger

	mutex    sync.Mutex
	value    Value
	loadTime time.Duration
}

func newReloader[Value any](load func() (Value, error), source clock.Clock, logger *slog.Logger) (*reloader[Value], error) {
	value, err := load()
	if err != nil {
		return nil, err
	}
	return &reloader[Value]{load: load, clock: source, logger: logger, value: value, loadTime: source.Now()}, nil
}

func (r *reloader[Value]) getValue() Value {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if now := r.clock.Now(); now-r.loadTime >= reloadInterval {
		r.loadTime = now
		if value, err := r.load(); err != nil {
			r.logger.Warn("keeping the previous credentials", "error", err)
		} else {
			r.value = value
		}
	}
	return r.value
}
