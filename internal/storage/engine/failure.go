package engine

import (
	"fmt"
	"log/slog"
	"sync"
)

// failureState holds the first error of Pebble's background work or of a read of a table, and the corruption that peers can repair.
type failureState struct {
	once sync.Once
	// err is set before reported is closed.
	err      error
	reported chan struct{}
	suspects suspectSet
}

func newFailureState() *failureState {
	return &failureState{reported: make(chan struct{}), suspects: suspectSet{paths: map[string]struct{}{}}}
}

func (f *failureState) report(err error) {
	f.once.Do(func() {
		f.err = fmt.Errorf("storage engine: %w", err)
		close(f.reported)
	})
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct {
	logger  *slog.Logger
	failure *failureState
}

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("storage engine", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("storage engine", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return, because Pebble's state is undefined afterwards.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf(format, arguments...)
	l.failure.report(err)
	l.logger.Error("the storage engine failed; check the disk's free space and health", "error", err)
	panic(err)
}
