package concurrency

import (
	"bytes"
	"slices"
	"sync/atomic"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/blocking"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv/message"
	"github.com/baltra/baltradb/internal/panics"
	"github.com/baltra/baltradb/internal/storage/mvcc"
)

const (
	// maxEarlyKeyCount bounds the keys that a commit reads before the latch. More keys are cheaper to read with one iterator.
	maxEarlyKeyCount = 1024
	// The keys of a database that is reading the disk are divided into parts, whose reads overlap.
	minPartKeyCount, maxPartCount = 8, 8
	// minGapKeyCount inserts into one index may all fall into one gap, as ascending keys do, which one seek shows.
	minGapKeyCount = 8
)

// keyReader reads the keys of a one-phase commit before it gets its database's latch, so that the commits of one database use
// several processors and overlap their disk reads. See journal/disk-reads.md.
type keyReader struct {
	*operation
	cache      mvcc.CacheScope
	dataPrefix []byte
	filter     *mvcc.AbsenceFilter
	// remainingPartCount is the number of calls of readPart that have not ended.
	remainingPartCount atomic.Int32
}

// startEvaluation follows the node's gate.
func (o *operation) startEvaluation() {
	isDiskBound := o.tenant.workers.isDiskBound()
	indexes := o.listEarlyKeys(isDiskBound)
	var rangeLeader *leader
	if len(indexes) > 0 {
		rangeLeader = o.server.findLeader(o.clusterKey)
	}
	if rangeLeader == nil {
		o.run()
		return
	}
	r := &keyReader{operation: o, cache: rangeLeader.getCache()}
	r.dataPrefix = keys.AppendIncarnation(slices.Clip(o.tenant.prefix), uint64(o.request.Incarnation))
	r.filter = o.tenant.openAbsenceFilter(o.server, r.cache.Nonce, r.dataPrefix)
	o.existences = make([]mvcc.Existence, len(o.footprint.mutations))
	indexes = slices.DeleteFunc(indexes, r.tryFilter)
	isBatch := o.isLarge && len(indexes) > minPartKeyCount
	// Nothing could overlap with the reads of a single loader, and one iterator is cheaper for a small table.
	if len(indexes) == 0 || isBatch && o.tenant.referenceCount.Load() == 1 && !isDiskBound {
		o.run()
		return
	}
	partKeyCount := len(indexes)
	if isDiskBound {
		partKeyCount = max(minPartKeyCount, (len(indexes)+maxPartCount-1)/maxPartCount)
	}
	r.remainingPartCount.Store(int32((len(indexes) + partKeyCount - 1) / partKeyCount))
	for part := range slices.Chunk(indexes, partKeyCount) {
		switch {
		case isBatch:
			o.server.config.Scheduler.SubmitPaced(&o.tenant.share, func(pacer *admission.Pacer) { r.readPart(part, pacer) })
		case isDiskBound:
			o.tenant.workers.startTask(o.server, func() { r.readPart(part, nil) })
		default:
			r.readPart(part, nil)
		}
	}
}

func needsOnlyExistence(mutation *message.Mutation) bool {
	return mutation.Condition == message.ConditionAbsent || mutation.Condition == message.ConditionExists && !mutation.IsWrite
}

// listEarlyKeys returns the indexes of the mutations whose keys are read before the latch. The records that a commit replaces are read
// again under it, so their first read is useful only if it may reach the disk.
func (o *operation) listEarlyKeys(isDiskBound bool) (indexes []int) {
	mutations := o.footprint.mutations
	if o.request.GetType() != message.TypeCommit || o.footprint.isSchemaChange {
		return nil
	}
	for index := range mutations {
		mutation := &mutations[index]
		isNeeded := needsOnlyExistence(mutation) || isDiskBound && mutation.Condition != message.ConditionImpliedAbsent
		if !isNeeded || !keys.RelativeSpan.Contains(mutation.Key) {
			continue
		} else if len(indexes) == maxEarlyKeyCount {
			return nil
		}
		indexes = append(indexes, index)
	}
	return indexes
}

// openAbsenceFilter returns the filter of an incarnation under a leadership, which replaces that of any other.
func (t *tenant) openAbsenceFilter(server *Server, nonce uint64, dataPrefix []byte) *mvcc.AbsenceFilter {
	filter := t.absenceFilter.Load()
	if !filter.BelongsTo(nonce, dataPrefix) {
		filter = server.scanCache.NewAbsenceFilter(nonce, dataPrefix)
		t.absenceFilter.Store(filter)
	}
	return filter
}

// tryFilter reports whether the filter shows that the key of the insert at index is absent.
func (r *keyReader) tryFilter(index int) bool {
	mutation := &r.footprint.mutations[index]
	if mutation.Condition != message.ConditionAbsent {
		return false
	}
	absence := r.cache.StartAbsence(r.dataPrefix, mutation.Key)
	// A filter that has been replaced receives no more keys.
	if !r.filter.IsAbsent(mutation.Key) || r.tenant.absenceFilter.Load() != r.filter {
		return false
	}
	r.existences[index] = absence
	return true
}

// readPart reads the keys of the mutations at indexes. The last part to end continues the operation.
func (r *keyReader) readPart(indexes []int, pacer *admission.Pacer) {
	observer := &diskObserver{server: r.server, tenant: r.tenant, pacer: pacer}
	blocking.AddObserver(observer)
	// After a panic, the evaluation reads the remaining keys, and reports the cause.
	_ = panics.Run(func() { r.server.useEngine(func() { r.readKeys(indexes, pacer) }) })
	blocking.RemoveObserver()
	observer.finish()
	if r.remainingPartCount.Add(-1) == 0 {
		r.run()
	}
}

func (r *keyReader) readKeys(indexes []int, pacer *admission.Pacer) {
	engine := r.server.config.Engine
	for len(indexes) > 0 {
		count := max(1, r.countInsertsIntoIndex(indexes))
		if count < minGapKeyCount || !r.tryGap(indexes[:count]) {
			for _, index := range indexes[:count] {
				pacer.Pace()
				switch mutation := &r.footprint.mutations[index]; {
				case mutation.Condition == message.ConditionAbsent:
					r.readAbsence(index)
				case needsOnlyExistence(mutation):
					r.existences[index] = r.cache.FindPresence(engine, r.dataPrefix, mutation.Key)
				default:
					r.cache.FindPresence(engine, r.dataPrefix, mutation.Key)
				}
			}
		}
		indexes = indexes[count:]
	}
}

// countInsertsIntoIndex returns how many of the first mutations at indexes insert into the same index.
func (r *keyReader) countInsertsIntoIndex(indexes []int) (count int) {
	if len(indexes) < minGapKeyCount {
		return 0
	}
	mutations := r.footprint.mutations
	end := keys.MakeIndexEnd(mutations[indexes[0]].Key)
	for _, index := range indexes {
		if mutations[index].Condition != message.ConditionAbsent || bytes.Compare(mutations[index].Key, end) >= 0 {
			break
		}
		count++
	}
	return count
}

// tryGap reports whether no record lies among the keys of the inserts at indexes.
func (r *keyReader) tryGap(indexes []int) bool {
	mutations, absences := r.footprint.mutations, make([]mvcc.Existence, len(indexes))
	for position, index := range indexes {
		absences[position] = r.cache.StartAbsence(r.dataPrefix, mutations[index].Key)
	}
	if !mvcc.IsGap(r.server.config.Engine, r.dataPrefix, mutations[indexes[0]].Key, mutations[indexes[len(indexes)-1]].Key) {
		return false
	}
	for position, index := range indexes {
		r.existences[index] = absences[position]
		if position > 0 {
			r.existences[index].Cost = 0
		}
	}
	return true
}

func (r *keyReader) readAbsence(index int) {
	key, server, filter, dataPrefix := r.footprint.mutations[index].Key, r.server, r.filter, r.dataPrefix
	r.existences[index] = r.cache.FindAbsence(server.config.Engine, dataPrefix, key)
	if r.existences[index] == (mvcc.Existence{}) || !filter.ReportMiss() {
		return
	}
	owner := r.tenant
	server.config.Scheduler.SubmitPaced(&owner.share, func(pacer *admission.Pacer) {
		var reader mvcc.Reader
		reader.Reset(server.history, nil, mvcc.CacheScope{}, dataPrefix)
		reader.Pacer = pacer
		blocking.AddObserver(slotReleaser{pacer})
		defer blocking.RemoveObserver()
		// A fill that fails leaves its keys to the engine.
		_ = panics.Run(func() { server.useEngine(func() { filter.Fill(&reader, key) }) })
	})
}
