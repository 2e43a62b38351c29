// Package panics confines a defect that one tenant's input triggers to that tenant's work.
package panics

import (
	"fmt"
	"log/slog"
	"runtime/debug"

	"github.com/baltra/baltradb/internal/invariants"
)

// Catch returns the error of action, or its panic, which it logs. A build with assertions does not recover, so that they fail its tests.
func Catch(action func() error) (err error) {
	if !invariants.Enabled {
		defer func() {
			if cause := recover(); cause != nil {
				slog.Error("task panicked", "cause", cause, "stack", string(debug.Stack()))
				err = fmt.Errorf("internal error: %v", cause)
			}
		}()
	}
	return action()
}

// Run is Catch for an action without a result.
func Run(action func()) error {
	return Catch(func() error {
		action()
		return nil
	})
}
