package raftlog

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
	"pgregory.net/rapid"

	"github.com/baltra/baltradb/internal/kv"
)

const testDirectory = "/log"

var testGroupID = GroupID{RangeID: 1, ReplicaID: 1}

type modelEntry struct {
	term uint64
	data []byte
}

// groupModel is a log that is never truncated. entries[0] is at index 0.
type groupModel struct {
	state        HardState
	entries      []modelEntry
	appliedIndex uint64
}

type logMachine struct {
	fs     *vfs.MemFS
	log    *Log
	models [3]groupModel
}

func (m *logMachine) drawGroup(t *rapid.T) (*Group, *groupModel) {
	index := rapid.IntRange(0, len(m.models)-1).Draw(t, "group")
	return m.getGroup(index), &m.models[index]
}

func (m *logMachine) getGroup(index int) *Group {
	return m.log.GetGroup(GroupID{RangeID: 7, ReplicaID: 1 + kv.ReplicaID(index)})
}

func (m *logMachine) appendEntries(t *rapid.T) {
	group, model := m.drawGroup(t)
	firstIndex := rapid.IntRange(int(model.state.Commit)+1, len(model.entries)).Draw(t, "firstIndex")
	model.state.Term++
	model.entries = model.entries[:firstIndex]
	var entries []*raftpb.Entry
	for _, data := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 60), 1, 4).Draw(t, "entries") {
		entries = append(entries, MakeEntry(uint64(len(model.entries)), model.state.Term, raftpb.EntryNormal, data))
		model.entries = append(model.entries, modelEntry{model.state.Term, data})
	}
	model.state.Commit = rapid.Uint64Range(model.state.Commit, uint64(len(model.entries)-1)).Draw(t, "commit")
	group.SetHardState(model.state)
	group.Append(entries)
}

func (m *logMachine) applyEntries(t *rapid.T) {
	require.NoError(t, m.log.Sync())
	group, model := m.drawGroup(t)
	model.appliedIndex = model.state.Commit
	group.MarkApplied(model.appliedIndex)
}

func (m *logMachine) installSnapshot(t *rapid.T) {
	group, model := m.drawGroup(t)
	index := rapid.IntRange(int(model.state.Commit)+1, len(model.entries)+2).Draw(t, "snapshotIndex")
	model.state.Term++
	model.entries = append(slices.Grow(model.entries, 3)[:index], modelEntry{term: model.state.Term})
	model.state.Commit, model.appliedIndex = uint64(index), uint64(index)
	require.NoError(t, group.Align(uint64(index), model.state.Term))
}

func (m *logMachine) compact(t *rapid.T) {
	if compaction := m.log.StartCompaction(Retention{}); compaction != nil {
		m.appendEntries(t)
		require.NoError(t, compaction.TruncateGroups())
		m.check(t)
		require.NoError(t, m.log.Sync())
		if rapid.Bool().Draw(t, "crashesBeforeRemoval") {
			m.restart(t)
		} else {
			require.NoError(t, compaction.RemoveSegments())
		}
	}
}

func (m *logMachine) restart(t *rapid.T) {
	require.NoError(t, m.log.Sync())
	durableSequence := m.log.GetDurableSequence()
	m.log.SetMetadata([]byte("never synced"))
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, m.log.Close())
	var err error
	m.log, err = Open(m.fs, testDirectory, 64)
	require.NoError(t, err)
	require.GreaterOrEqual(t, m.log.GetDurableSequence(), durableSequence)
	for index, model := range m.models {
		require.NoError(t, m.getGroup(index).Align(model.appliedIndex, model.entries[model.appliedIndex].term))
	}
}

func (m *logMachine) check(t *rapid.T) {
	require.Equal(t, "metadata", string(m.log.GetMetadata()))
	for index, model := range m.models {
		group := m.getGroup(index)
		require.Equal(t, model.state, group.GetHardState())
		require.Equal(t, uint64(len(model.entries)-1), group.GetLastIndex())
		require.LessOrEqual(t, group.baseIndex, model.appliedIndex)
		require.Equal(t, model.entries[group.baseIndex].term, group.baseTerm)
		entries, err := group.Entries(group.baseIndex+1, group.GetLastIndex()+1, math.MaxUint64)
		require.NoError(t, err)
		require.Len(t, entries, len(model.entries)-1-int(group.baseIndex))
		for _, entry := range entries {
			expected := model.entries[entry.GetIndex()]
			require.True(t, expected.term == entry.GetTerm() && bytes.Equal(expected.data, entry.GetData()), "entry %v", entry)
		}
	}
}

func TestLogMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		machine := &logMachine{fs: vfs.NewCrashableMem()}
		var err error
		machine.log, err = Open(machine.fs, testDirectory, 64)
		require.NoError(t, err)
		machine.log.SetMetadata([]byte("metadata"))
		for index := range machine.models {
			machine.models[index].entries = make([]modelEntry, 1)
		}
		t.Repeat(map[string]func(*rapid.T){
			"": machine.check, "append": machine.appendEntries, "apply": machine.applyEntries,
			"snapshot": machine.installSnapshot, "compact": machine.compact, "restart": machine.restart,
		})
	})
}
