package exec

import (
	"bytes"
	"slices"

	"github.com/baltra/baltradb/internal/kv"
)

// scanPosition lets the scan of a suspended query read its remaining rows again. Storage has omitted rows by a stable value, such
// as a policy's current_setting, which can have changed when the query resumes.
type scanPosition struct {
	// initialReads are pairReader.reads before their first result.
	initialReads []kv.Read
	// lastKey is the key of the last returned pair, which belongs to the current read, or nil.
	lastKey []byte
}

func (p *scanPosition) reset() { p.initialReads, p.lastKey = resetSlice(p.initialReads), nil }

// trackPosition sets r.position if canSuspend is set and the selection tests a stable value. Packed rows then have their keys.
func (r *pairReader) trackPosition(canSuspend bool) {
	if r.selections == nil || !r.selections.hasStableOperand {
		return
	}
	r.position, r.selections.projection.HasKey = nil, canSuspend
	if canSuspend {
		r.position = new(scanPosition)
	}
}

// discardOutdatedRows returns the reads to r.position if their selection has changed. That of a tableSubstitute tests no stable value.
func (r *pairReader) discardOutdatedRows() {
	if !r.selections.isOutdated() || r.substitute.isActive() || r.current == len(r.states) {
		return
	}
	if previous := slices.Clone(r.selections.selection.Program); bytes.Equal(previous, r.selections.getSelection().Program) {
		return
	}
	r.selections.isBuilt, r.selections.omitsStableTests = false, true
	for index := r.current; index < len(r.states); index++ {
		r.discard(&r.states[index])
		r.reads[index], r.states[index] = r.position.initialReads[index], readState{}
	}
	if read, lastKey := &r.reads[r.current], r.position.lastKey; lastKey != nil {
		if read.End != nil {
			read.Advance(kv.Result{Resume: read.MakeResumeAfter(lastKey)})
		}
		r.states[r.current].isComplete = bytes.Compare(read.Start, read.End) >= 0
	}
}
