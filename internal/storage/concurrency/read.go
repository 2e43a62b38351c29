package concurrency

import (
	"cmp"
	"errors"
	"time"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

const (
	// maxInlineCost is the reading that a request may do on the connection's goroutine.
	maxInlineCost = admission.ReadRequestCost + admission.Cost(120*time.Microsecond)
	// maxReplyCost is the reading per reply. It includes a cost per byte, so it also bounds the reply's size.
	maxReplyCost = admission.Cost(750 * time.Microsecond)
)

// read serves plain reads, which never wait for a one-phase commit: its version is above every snapshot.
func (a *attempt) read(body *message.Read) (err error) {
	a.response.Version = cmp.Or(a.request.Snapshot, a.appliedVersion)
	if err := a.checkThreshold(); err != nil {
		return err
	}
	if body.NeedsRecentSnapshot && a.request.Snapshot == 0 {
		if err := a.withLock(a.advanceIdleVersionLocked); err != nil {
			return err
		}
	}
	if a.hasLocker() {
		err = a.readAndLock(body)
	} else {
		err = a.executePlainReads(body)
	}
	if intent, isBlocked := errors.AsType[*mvcc.IntentError](err); isBlocked {
		err = a.waitForResolution(intent, body)
	}
	if err != nil && !errors.Is(err, mvcc.ErrAbsentRow) {
		return err
	}
	return cmp.Or(a.checkHeaderUnchanged(), err)
}

// checkThreshold refuses a snapshot at which a reclaimed span existed. It is called before and after reading. Home knows
// that there is none unless the schema has changed since.
func (a *attempt) checkThreshold() error {
	if a.request.Snapshot == 0 || a.header != nil && a.request.Snapshot >= a.header.SchemaVersion {
		return nil
	} else if a.isSeparatedFromHeader() {
		return message.StatusTooOld
	}
	rangeLeader := a.view.leader
	rangeLeader.mutex.Lock()
	defer rangeLeader.mutex.Unlock()
	if a.request.Snapshot < rangeLeader.watermarks.GetThreshold(a.dataPrefix) {
		return message.StatusTooOld
	}
	return nil
}

// checkHeaderUnchanged discards what was read while a dropped span may have been reclaimed.
func (a *attempt) checkHeaderUnchanged() error {
	if err := a.checkThreshold(); err != nil || !a.view.isHome {
		return err
	}
	return a.withLock(func() error {
		if a.isHome && a.view.header != a.header {
			return errRepeat
		}
		return a.checkIncarnationLocked()
	})
}

func (a *attempt) getPageScope() mvcc.PageScope {
	const warmUpDuration = time.Minute
	rangeLeader := a.view.leader
	isWarmingUp := a.now-rangeLeader.startedAt < warmUpDuration && a.request.Incarnation <= rangeLeader.startVersion
	return mvcc.PageScope{Set: a.view.pages, Bounds: a.bounds, Now: a.now, IsWarmingUp: isWarmingUp}
}

func (a *attempt) makeReadOptions(body *message.Read, snapshot kv.Version) (options mvcc.ReadOptions, err error) {
	options = mvcc.ReadOptions{Snapshot: snapshot, IsLong: a.isLarge, Pages: a.getPageScope()}
	if !a.bounds.ContainsSpan(keys.RelativeSpan) {
		options.Bounds = &a.bounds
	}
	if body.SkipsPages {
		options.Pages.Set = nil
	}
	if body.Program != nil {
		options.Selector, options.IsPacked, err = &a.selector, body.IsPacked, a.selector.Load(body.Program)
	}
	return options, err
}

func (a *attempt) executePlainReads(body *message.Read) error {
	options, err := a.makeReadOptions(body, a.response.Version)
	if err != nil {
		return err
	}
	// Each of many short scans could decode a whole chunk.
	options.MergesChunks = len(body.Reads) < manyKeyCount
	if err := a.executeReads(body, options); err != nil || len(body.PrefetchHints) == 0 {
		return err
	}
	// Prefetches have as much time again.
	options.MaxCost = a.reader.Cost + a.getMaxReadCost()
	a.response.Prefetched, err = a.reader.Prefetch(a.response.Prefetched, body.PrefetchHints, a.response.Results, options)
	return err
}

func (a *attempt) getMaxReadCost() admission.Cost {
	if a.isLarge {
		return maxReplyCost
	}
	return maxInlineCost
}

// executeReads answers as many reads as fit in a reply.
func (a *attempt) executeReads(body *message.Read, options mvcc.ReadOptions) error {
	reads := body.Reads
	options.MaxCost = a.getMaxReadCost()
	for _, read := range reads {
		if !a.isLarge && read.Limit > 1000 {
			return errNeedsSlot
		}
		result, err := a.executeRead(read, body.SeenAt, options)
		if err != nil {
			return err
		}
		a.response.Results = append(a.response.Results, result)
		if a.reader.Cost > options.MaxCost {
			if !a.isLarge && (result.Resume != nil || len(a.response.Results) < len(reads)) {
				// The attempt is free, unless one row or many deleted ones have made it long.
				a.reader.Cost = max(admission.ReadRequestCost, a.reader.Cost-2*maxInlineCost)
				return errNeedsSlot
			}
			break
		}
	}
	return nil
}

func (a *attempt) executeRead(read kv.Read, seenAt kv.Version, options mvcc.ReadOptions) (kv.Result, error) {
	if seenAt != 0 && read.End == nil {
		if record, err := a.reader.ReadLatest(read.Start); err != nil || record.Version > seenAt {
			return kv.Result{}, err
		}
	}
	return a.reader.Read(read, options)
}
