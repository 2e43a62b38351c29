package exec

import (
	"errors"
	"maps"

	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// sequencePruneInterval is the number of newly used sequences after which a session forgets the dropped ones.
const sequencePruneInterval = 256

// Any one of these privileges allows nextval, or currval.
const advancePrivileges, readPrivileges = catalog.PrivilegeUsage | catalog.PrivilegeUpdate, catalog.PrivilegeUsage | catalog.PrivilegeSelect

// SequenceState implements builtins.Sequences for one session. It caches no unused value, so values increase across
// sessions and query nodes.
type SequenceState struct {
	environment   *Environment
	currentValues map[types.OID]int64
	lastOID       types.OID
	// MissingValueError, if set, is the error of currval and lastval in a state that lacks its session's earlier values.
	MissingValueError error
}

// NewSequenceState returns the value of environment.Sequences for a new session.
func NewSequenceState(environment *Environment) *SequenceState {
	return &SequenceState{environment: environment}
}

// sequenceBlock is a run of allocated values.
type sequenceBlock struct {
	next, increment int64
	count           int
}

func (b *sequenceBlock) takeValue() int64 {
	value := b.next
	b.next, b.count = b.next+b.increment, b.count-1
	return value
}

// allocateSequenceBlock allocates between 1 and count values in one round trip.
func allocateSequenceBlock(environment *Environment, sequence *catalog.Sequence, count int) (sequenceBlock, error) {
	if err := environment.Catalog.CheckUnsharedIndexID(sequence.ID); err != nil {
		return sequenceBlock{}, err
	}
	first, count, err := environment.Txn.AdvanceSequence(environment.StatementContext, sequence.GetParameters(), count)
	if errors.Is(err, kv.ErrSequenceExhausted) {
		name, limit := "maximum", sequence.Maximum
		if sequence.Increment < 0 {
			name, limit = "minimum", sequence.Minimum
		}
		err = sqlstate.Errorf(sqlstate.SequenceGeneratorLimitExceeded,
			"nextval: reached %s value of sequence \"%s\" (%d)", name, sequence.Name, limit)
	}
	if err != nil {
		return sequenceBlock{}, err
	}
	if state, isSession := environment.Sequences.(*SequenceState); isSession {
		state.setCurrentValue(sequence.OID, first+int64(count-1)*sequence.Increment)
		state.lastOID = sequence.OID
	}
	return sequenceBlock{first, sequence.Increment, count}, nil
}

func (s *SequenceState) setCurrentValue(oid types.OID, value int64) {
	if s.currentValues == nil {
		s.currentValues = map[types.OID]int64{}
	}
	previousCount := len(s.currentValues)
	s.currentValues[oid] = value
	if count := len(s.currentValues); count > previousCount && count%sequencePruneInterval == 0 {
		maps.DeleteFunc(s.currentValues, func(oid types.OID, _ int64) bool { return s.environment.Catalog.GetSequence(oid) == nil })
	}
}

// resolveSequence requires one of privileges, unless there is none.
func (s *SequenceState) resolveSequence(oid types.OID, privileges catalog.Privileges) (*catalog.Sequence, error) {
	relation := s.environment.Catalog.GetRelation(oid)
	switch {
	case relation.Sequence != nil && privileges != 0:
		return relation.Sequence, s.environment.CheckPrivilege(relation.Sequence, privileges)
	case relation.Sequence != nil:
		return relation.Sequence, nil
	case relation.Exists():
		return nil, sqlstate.Errorf(sqlstate.WrongObjectType, "cannot open relation \"%s\"", relation.GetHeader().Name).
			WithDetail("This operation is not supported for tables.")
	}
	// An error of this class is not verified later, and the catalog may be outdated.
	if err := s.environment.Txn.Check(s.environment.StatementContext); err != nil {
		return nil, err
	}
	return nil, sqlstate.Errorf(sqlstate.InternalError, "could not open relation with OID %d", oid)
}

// NextValue implements nextval.
func (s *SequenceState) NextValue(oid types.OID, isIdentity bool) (int64, error) {
	privileges := advancePrivileges
	if isIdentity {
		privileges = 0
	}
	sequence, err := s.resolveSequence(oid, privileges)
	if err != nil {
		return 0, err
	}
	block, err := allocateSequenceBlock(s.environment, sequence, 1)
	return block.next, err
}

// GetCurrentValue implements currval.
func (s *SequenceState) GetCurrentValue(oid types.OID) (int64, error) {
	sequence, err := s.resolveSequence(oid, readPrivileges)
	if err != nil {
		return 0, err
	}
	if reads := s.environment.SessionReads; reads != nil {
		reads[oid] = func() any { return s.currentValues[oid] }
	}
	value, isDefined := s.currentValues[oid]
	if !isDefined && s.MissingValueError != nil {
		return 0, s.MissingValueError
	} else if !isDefined {
		return 0, sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState,
			"currval of sequence \"%s\" is not yet defined in this session", sequence.Name)
	}
	return value, nil
}

// GetLastValue implements lastval.
func (s *SequenceState) GetLastValue() (int64, error) {
	if reads := s.environment.SessionReads; reads != nil {
		reads[s] = func() any { return s.currentValues[s.lastOID] }
	}
	if s.lastOID == 0 && s.MissingValueError != nil {
		return 0, s.MissingValueError
	} else if s.environment.Catalog.GetSequence(s.lastOID) == nil {
		return 0, sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "lastval is not yet defined in this session")
	}
	return s.currentValues[s.lastOID], s.environment.CheckPrivilege(s.environment.Catalog.GetSequence(s.lastOID), readPrivileges)
}

// SetValue implements setval.
func (s *SequenceState) SetValue(oid types.OID, value int64, isCalled bool) error {
	sequence, err := s.resolveSequence(oid, catalog.PrivilegeUpdate)
	if err != nil {
		return err
	}
	if err := s.environment.Catalog.CheckUnsharedIndexID(sequence.ID); err != nil {
		return err
	}
	if value < sequence.Minimum || value > sequence.Maximum {
		return sqlstate.Errorf(sqlstate.NumericValueOutOfRange, "setval: value %d is out of bounds for sequence \"%s\" (%d..%d)",
			value, sequence.Name, sequence.Minimum, sequence.Maximum)
	}
	state := kv.SequenceState{LastValue: value, IsCalled: isCalled}
	if err := s.environment.Txn.SetSequence(s.environment.StatementContext, sequence.GetParameters(), state, false); err != nil {
		return err
	}
	if isCalled {
		s.setCurrentValue(oid, value)
	}
	return nil
}

// Reset forgets the values of currval and lastval, as DISCARD SEQUENCES does.
func (s *SequenceState) Reset() { s.currentValues, s.lastOID = nil, 0 }
