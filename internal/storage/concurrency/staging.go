package concurrency

import (
	"bytes"
	"cmp"
	"time"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

// A load stages the rows of a new incarnation, which no header names yet. Its message.TaskLoad is replaced either by the
// header or by a task that reclaims the rows. A name has at most one load, and any other new incarnation or a deletion
// aborts it, so the incarnations in a name's headers only increase.

// loadLeaseDuration is how long the rows of a silent loader stay.
const loadLeaseDuration = 30 * time.Second

// stagedLoad is a view's copy of the message.TaskLoad, which includes the proposed commands. The database's latch guards it.
type stagedLoad struct {
	// incarnation is zero if there is no load.
	incarnation kv.Version
	expiresAt   time.Duration
}

// findLoad sets view.stagedLoad.
func (a *attempt) findLoad() error {
	if a.view.stagedLoad != nil {
		return nil
	}
	task := message.Task{Kind: message.TaskLoad}
	stored, err := a.loadTask(task.MakeKey())
	if stored != nil {
		task, err = message.DecodeTask(stored)
	}
	if err == nil {
		a.view.stagedLoad = &stagedLoad{incarnation: task.Incarnation, expiresAt: a.now + loadLeaseDuration}
	}
	return err
}

// requireLoad is findLoad that returns StatusAborted unless the request's incarnation is being loaded.
func (a *attempt) requireLoad() error {
	if err := a.findLoad(); err != nil || a.view.stagedLoad.incarnation == a.request.Incarnation {
		return err
	}
	return message.StatusAborted
}

// endLoad follows findLoad. It ends the load, if any, and has its rows reclaimed unless they are those of keptIncarnation.
func (a *attempt) endLoad(pending *proposal, keptIncarnation, version kv.Version) {
	staged := a.view.stagedLoad.incarnation
	if staged == 0 {
		return
	}
	a.view.stagedLoad.incarnation = 0
	a.writer.Set(keys.TaskSpace, a.tenant.prefix, makeTaskSuffix((&message.Task{Kind: message.TaskLoad}).MakeKey()), nil)
	if staged != keptIncarnation {
		a.reclaimIncarnation(pending, staged, version)
	}
}

func (a *attempt) reclaimIncarnation(pending *proposal, incarnation, version kv.Version) {
	a.writeTask(pending, makeReclaimTask(incarnation, version))
}

func makeReclaimTask(incarnation, version kv.Version) message.Task {
	return message.Task{
		Kind: message.TaskReclaim, Incarnation: incarnation, CommitID: message.CommitID{uint64(incarnation)},
		Version: version, Spans: []keys.Span{keys.RelativeSpan},
	}
}

func (a *attempt) beginLoad(*message.BeginLoad) error {
	if a.header != nil && a.request.Incarnation == 0 {
		return message.StatusExists
	} else if err := a.findLoad(); err != nil {
		return err
	}
	pending := new(proposal)
	return a.proposeForOperator(pending, func(version kv.Version) {
		a.endLoad(pending, 0, version)
		a.writeTask(pending, message.Task{Kind: message.TaskLoad, Incarnation: version, Spans: []keys.Span{keys.RelativeSpan}})
		*a.view.stagedLoad = stagedLoad{incarnation: version, expiresAt: a.now + loadLeaseDuration}
	})
}

func (a *attempt) renewLoad(*message.RenewLoad) error {
	if err := a.requireLoad(); err != nil {
		return err
	}
	a.view.stagedLoad.expiresAt, a.response.Version = a.now+loadLeaseDuration, a.appliedVersion
	return nil
}

func (a *attempt) abortLoad(abort *message.AbortLoad) error {
	if err := a.requireLoad(); err != nil {
		return err
	} else if abort.RequiresExpiry && a.now < a.view.stagedLoad.expiresAt {
		return message.StatusUndecided
	}
	pending := new(proposal)
	return a.propose(pending, newVersion, func(version kv.Version) { a.endLoad(pending, 0, version) })
}

// checkLoadIsOpen refuses a chunk that may arrive after its load has ended. Away from home, every commit to the
// incarnation and its reclamation have a version above the chunk's snapshot.
func (a *attempt) checkLoadIsOpen() error {
	if a.view.isHome {
		return a.requireLoad()
	}
	rangeLeader := a.view.leader
	rangeLeader.mutex.Lock()
	defer rangeLeader.mutex.Unlock()
	if max(rangeLeader.watermarks.GetMaxVersion(), rangeLeader.watermarks.GetThreshold(a.dataPrefix)) > a.request.Snapshot {
		return message.StatusTooOld
	}
	return nil
}

// loadChunk updates no cache, because nothing has read the incarnation yet.
func (a *attempt) loadChunk(chunk *message.LoadChunk) error {
	firstKey := chunk.Pairs[0].Key
	if !a.bounds.Contains(firstKey) || !a.bounds.Contains(chunk.Pairs[len(chunk.Pairs)-1].Key) {
		return message.StatusWrongRange
	} else if err := cmp.Or(a.checkLoadIsOpen(), a.checkDiskSpaceForCopy(true)); err != nil {
		return err
	}
	storedKey := append(keys.DataSpace.AppendKey(nil, a.dataPrefix), firstKey...)
	err := a.withLock(func() error {
		for _, other := range a.view.proposals {
			if bytes.Equal(other.firstLoadedKey, storedKey) {
				return a.waitLocked(&other.waiters, message.WaitTimeout)
			}
		}
		return a.waitForCapacityLocked()
	})
	if err != nil {
		return err
	}
	if stored, err := mvcc.GetCopy(a.server.config.Engine, storedKey); stored != nil || err != nil {
		return err
	}
	return a.propose(&proposal{firstLoadedKey: storedKey, sizeDelta: a.writePairs(chunk.Pairs, a.request.Incarnation)}, 0, nil)
}

// writePairs stores the first rows of an incarnation, and returns their size.
func (a *attempt) writePairs(pairs []kv.Pair, incarnation kv.Version) (size int64) {
	for _, pair := range pairs {
		a.writer.SetRecord(pair.Key, &mvcc.Record{Version: incarnation, Value: pair.Value})
		size += mvcc.GetSize(pair.Key, pair.Value)
	}
	return size
}

// checkContent precedes writeContentLocked. It returns StatusConflict if the content's load has ended.
func (a *attempt) checkContent(content *message.Content) error {
	if err := a.checkDiskSpaceForCopy(false); err != nil && len(content.Pairs) > 0 {
		return err
	}
	if err := a.findLoad(); err != nil || content.StagedIncarnation == 0 || content.StagedIncarnation == a.view.stagedLoad.incarnation {
		return err
	}
	return message.StatusConflict
}

// writeContentLocked starts the command that makes content the database's rows, and returns their incarnation.
func (a *attempt) writeContentLocked(pending *proposal, content *message.Content, version kv.Version) kv.Version {
	incarnation := cmp.Or(content.StagedIncarnation, version)
	a.selectIncarnation(incarnation)
	size := a.writePairs(content.Pairs, incarnation)
	pending.sizeDelta, pending.usageDelta = pending.sizeDelta+size, size+content.StagedSize-a.view.usage.StorageBytes
	a.endLoad(pending, incarnation, version)
	return incarnation
}
