package raftlog

import (
	"fmt"
	"hash/crc32"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/baltra/baltradb/internal/invariants"
	"github.com/baltra/baltradb/internal/kv"
)

// GroupID names one replica's log.
type GroupID struct {
	RangeID   kv.RangeID
	ReplicaID kv.ReplicaID
}

// HardState is the Raft state that outlives a restart.
type HardState struct {
	Term, Vote, Commit uint64
}

// entryLocation locates a payload: one byte of entry type, then the data.
type entryLocation struct {
	term     uint64
	position position
	length   uint32
	checksum uint32
}

// Group is one replica's log. Its writes are visible at once and durable with the next frame. It implements the log
// methods of raft.Storage.
type Group struct {
	log   *Log
	id    GroupID
	state HardState

	// locations[0] is the entry at baseIndex+1.
	baseIndex, baseTerm uint64
	locations           []entryLocation
	// cached is the last len(cached) entries. It includes all that are not yet durable.
	cached []*raftpb.Entry

	// appliedIndex is applied to the engine, though perhaps not flushed.
	appliedIndex uint64
	isDropped    bool
}

// GetID returns the group's ID.
func (g *Group) GetID() GroupID { return g.id }

// GetHardState returns the latest hard state.
func (g *Group) GetHardState() HardState { return g.state }

// GetLastIndex returns the index of the last entry.
func (g *Group) GetLastIndex() uint64 { return g.baseIndex + uint64(len(g.locations)) }

// HasEntry reports whether the entry at index, which may be the one before the first, has this term.
func (g *Group) HasEntry(index, term uint64) bool {
	actualTerm, err := g.Term(index)
	return err == nil && actualTerm == term
}

// SetHardState replaces the hard state. A change of the commit index alone is written only with the next entries.
func (g *Group) SetHardState(state HardState) {
	if invariants.Enabled {
		invariants.Assert(state.Term > g.state.Term || state.Term == g.state.Term && (g.state.Vote == 0 || state.Vote == g.state.Vote),
			"range %d: the hard state %+v revokes the term or the vote of %+v", g.id.RangeID, state, g.state)
	}
	mustWrite := state.Term != g.state.Term || state.Vote != g.state.Vote
	g.state = state
	if mustWrite {
		g.WriteHardState()
	}
}

// WriteHardState writes the hard state, so that its commit index is durable no later than any following record.
func (g *Group) WriteHardState() {
	g.log.startRecord(stateRecord, g.id)
	g.log.appendUints(g.state.Term, g.state.Vote, g.state.Commit)
}

// Append replaces the log from the first entry's index on, which is at most GetLastIndex()+1. It retains the entries.
func (g *Group) Append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	log, firstIndex := g.log, entries[0].GetIndex()
	if invariants.Enabled {
		previousTerm, err := g.Term(firstIndex - 1)
		invariants.Assert(err == nil && (firstIndex > g.appliedIndex || len(g.locations) == 0) && previousTerm <= entries[0].GetTerm(),
			"range %d: entry %d of term %d does not continue the log from index %d to %d, which is applied up to %d",
			g.id.RangeID, firstIndex, entries[0].GetTerm(), g.baseIndex, g.GetLastIndex(), max(g.baseIndex, g.appliedIndex))
	}
	replacedCount := int(g.GetLastIndex() + 1 - firstIndex)
	g.locations = g.locations[:len(g.locations)-replacedCount]
	g.cached = append(g.cached[:max(0, len(g.cached)-replacedCount)], entries...)

	log.startRecord(entriesRecord, g.id)
	log.appendUints(g.state.Commit, firstIndex, uint64(len(entries)))
	for _, entry := range entries {
		log.appendUints(entry.GetTerm(), uint64(1+len(entry.GetData())))
		offset := len(log.pending)
		log.pending = append(append(log.pending, byte(entry.GetType())), entry.GetData()...)
		g.addLocation(entry.GetTerm(), log.pendingPosition+position(offset), log.pending[offset:])
	}
}

func (g *Group) addLocation(term uint64, start position, payload []byte) {
	g.locations = append(g.locations, entryLocation{
		term: term, position: start, length: uint32(len(payload)), checksum: crc32.Checksum(payload, checksumTable),
	})
}

// Align makes the log continue the engine's state, whose last applied entry has this index and term. A log that does
// not contain that entry is discarded. The term and vote are kept unless they are older.
func (g *Group) Align(index, term uint64) error {
	if index < g.baseIndex {
		return fmt.Errorf("%w: range %d has applied index %d, but its log starts after index %d",
			ErrCorrupt, g.id.RangeID, index, g.baseIndex)
	}
	if !g.HasEntry(index, term) {
		g.reset(index, term)
		g.writeBase(resetRecord)
	}
	state := g.state
	if state.Term < term {
		state.Term, state.Vote = term, 0
	}
	state.Commit = max(state.Commit, index)
	g.SetHardState(state)
	g.MarkApplied(index)
	return nil
}

// MarkApplied records that the engine has applied the entries up to index, and releases their memory.
func (g *Group) MarkApplied(index uint64) {
	g.appliedIndex = index
	uncachedCount := len(g.locations) - len(g.cached)
	count := 0
	for count < len(g.cached) && g.cached[count].GetIndex() <= index &&
		g.locations[uncachedCount+count].position < g.log.durablePosition {
		count++
	}
	g.cached = slices.Delete(g.cached, 0, count)
}

// Drop records that the engine has deleted the replica. The log stays until a compaction has made that durable.
func (g *Group) Drop() { g.isDropped = true }

func (g *Group) reset(index, term uint64) {
	g.baseIndex, g.baseTerm, g.locations, g.cached = index, term, nil, nil
}

// truncate discards the entries up to index, whose term is given.
func (g *Group) truncate(index, term uint64) {
	if index < g.baseIndex {
		return
	}
	g.locations = slices.Clone(g.locations[min(index-g.baseIndex, uint64(len(g.locations))):])
	g.cached = slices.Delete(g.cached, 0, max(0, len(g.cached)-len(g.locations)))
	g.baseIndex, g.baseTerm = index, term
}

func (g *Group) writeBase(kind uint8) {
	g.log.startRecord(kind, g.id)
	g.log.appendUints(g.baseIndex, g.baseTerm)
}

// FirstIndex implements raft.Storage.
func (g *Group) FirstIndex() (uint64, error) { return g.baseIndex + 1, nil }

// LastIndex implements raft.Storage.
func (g *Group) LastIndex() (uint64, error) { return g.GetLastIndex(), nil }

// Term implements raft.Storage.
func (g *Group) Term(index uint64) (uint64, error) {
	switch {
	case index < g.baseIndex:
		return 0, raft.ErrCompacted
	case index == g.baseIndex:
		return g.baseTerm, nil
	case index > g.GetLastIndex():
		return 0, raft.ErrUnavailable
	}
	return g.locations[index-g.baseIndex-1].term, nil
}

// Entries implements raft.Storage. An unreadable entry gives a *ReadError, with which Raft panics.
func (g *Group) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	if low <= g.baseIndex {
		return nil, raft.ErrCompacted
	}
	if high > g.GetLastIndex()+1 {
		return nil, raft.ErrUnavailable
	}
	entries := make([]*raftpb.Entry, 0, min(high-low, 64))
	for index, size := low, uint64(0); index < high; index++ {
		location := g.locations[index-g.baseIndex-1]
		if size += uint64(location.length); size > maxBytes && index > low {
			break
		}
		if laterCount := int(g.GetLastIndex() - index); laterCount < len(g.cached) {
			entries = append(entries, g.cached[len(g.cached)-1-laterCount])
			continue
		}
		payload, err := g.log.readPayload(location)
		if err != nil {
			return nil, err
		}
		entries = append(entries, MakeEntry(index, location.term, raftpb.EntryType(payload[0]), payload[1:]))
	}
	return entries, nil
}

// GetUncachedSize returns the size of the entry at index if Entries would read it from its segment, and otherwise zero.
func (g *Group) GetUncachedSize(index uint64) int {
	if index <= g.baseIndex || index+uint64(len(g.cached)) > g.GetLastIndex() {
		return 0
	}
	return int(g.locations[index-g.baseIndex-1].length)
}

// SumEntryBytes returns the size of the retained entries after index low, up to index high.
func (g *Group) SumEntryBytes(low, high uint64) (size int) {
	for index := max(low, g.baseIndex); index < min(high, g.GetLastIndex()); index++ {
		size += int(g.locations[index-g.baseIndex].length)
	}
	return size
}

// MakeEntry returns an entry whose fields share one allocation.
func MakeEntry(index, term uint64, entryType raftpb.EntryType, data []byte) *raftpb.Entry {
	fields := &struct {
		entry       raftpb.Entry
		index, term uint64
		entryType   raftpb.EntryType
	}{index: index, term: term, entryType: entryType}
	entry := &fields.entry
	entry.Index, entry.Term, entry.Type, entry.Data = &fields.index, &fields.term, &fields.entryType, data
	return entry
}
