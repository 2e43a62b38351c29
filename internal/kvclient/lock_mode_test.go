package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoEventWeakensALockPolicy(t *testing.T) {
	for policy := range policyInteractive + 1 {
		for event := range eventStartValidation + 1 {
			before := lockState{lockMode: lockMode{policy: policy}}
			after := before
			after.apply(event)
			addsWriteLocks := event == eventRepeatConflict || event == eventMakeInteractive
			require.Equal(t, before.needsWriteLocks() || addsWriteLocks, after.needsWriteLocks(), "policy %d, event %d", policy, event)
			require.Equal(t, before.needsReadLocks() || addsWriteLocks || event == eventLockReads || event == eventStartValidation, after.needsReadLocks(), "policy %d, event %d", policy, event)
			require.Equal(t, !after.isInteractive() && (before.isStreaming() || event == eventLockReads), after.isStreaming(), "policy %d, event %d", policy, event)
		}
	}
}
