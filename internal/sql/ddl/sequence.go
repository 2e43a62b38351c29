package ddl

import (
	"cmp"
	"fmt"
	"math"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// getIntegerRange returns the least and greatest value of smallint, integer or bigint.
func getIntegerRange(integerType *types.Type) (minimum, maximum int64) {
	maximum = math.MaxInt64 >> (64 - 8*integerType.Length)
	return -maximum - 1, maximum
}

// newSequence returns an unnamed sequence with the default parameters.
func newSequence(integerType *types.Type) *catalog.Sequence {
	_, maximum := getIntegerRange(integerType)
	return &catalog.Sequence{Type: integerType, Start: 1, Increment: 1, Minimum: 1, Maximum: maximum, Cache: 1}
}

// setSequenceType moves the bounds that were at the limits of the old type to the limits of the new one.
func setSequenceType(sequence *catalog.Sequence, integerType *types.Type) {
	oldMinimum, oldMaximum := getIntegerRange(sequence.Type)
	minimum, maximum := getIntegerRange(integerType)
	if sequence.Minimum == oldMinimum {
		sequence.Minimum = minimum
	}
	if sequence.Maximum == oldMaximum {
		sequence.Maximum = maximum
	}
	sequence.Type = integerType
}

func parseIntegerOption(option *pg.DefElem) (int64, error) {
	text := getOptionText(option.Arg)
	if value, err := strconv.ParseInt(text, 10, 64); err == nil {
		return value, nil
	}
	value, err := types.Int8.ParseText(&types.Settings{}, text)
	return value.GetInt(), err
}

// applySequenceOptions applies every option except RESTART and OWNED BY.
func (e *executor) applySequenceOptions(sequence *catalog.Sequence, options map[string]*pg.DefElem) error {
	if option := options["as"]; option != nil {
		integerType, err := e.Catalog.ResolveType(e.SearchPath, option.Arg.GetTypeName())
		if err != nil {
			return err
		}
		if integerType.Family != types.FamilyInt {
			return sqlstate.Errorf(sqlstate.InvalidParameterValue, "sequence type must be smallint, integer, or bigint")
		}
		setSequenceType(sequence, integerType)
	}
	if option := options["cycle"]; option != nil {
		sequence.Cycle = option.Arg.GetBoolean().GetBoolval()
	}
	isNew := sequence.ID == 0
	var err error
	// set applies one option. Without a value, as in NO MAXVALUE or in a new sequence, the field takes its default.
	set := func(name string, field *int64, ascendingDefault, descendingDefault int64) {
		switch option := options[name]; {
		case err != nil || option == nil && !isNew:
		case option.GetArg() != nil:
			*field, err = parseIntegerOption(option)
		case sequence.Increment > 0:
			*field = ascendingDefault
		default:
			*field = descendingDefault
		}
	}
	minimum, maximum := getIntegerRange(sequence.Type)
	set("increment", &sequence.Increment, 1, 1)
	set("maxvalue", &sequence.Maximum, maximum, -1)
	set("minvalue", &sequence.Minimum, 1, minimum)
	set("start", &sequence.Start, sequence.Minimum, sequence.Maximum)
	set("cache", &sequence.Cache, 1, 1)
	if err != nil {
		return err
	}
	return checkSequence(sequence)
}

func checkSequence(s *catalog.Sequence) error {
	const code, outOfRange = sqlstate.InvalidParameterValue, "%s (%d) is out of range for sequence data type %s"
	switch minimum, maximum := getIntegerRange(s.Type); {
	case s.Increment == 0:
		return sqlstate.Errorf(code, "INCREMENT must not be zero")
	case s.Maximum < minimum || s.Maximum > maximum:
		return sqlstate.Errorf(code, outOfRange, "MAXVALUE", s.Maximum, s.Type)
	case s.Minimum < minimum || s.Minimum > maximum:
		return sqlstate.Errorf(code, outOfRange, "MINVALUE", s.Minimum, s.Type)
	case s.Minimum >= s.Maximum:
		return sqlstate.Errorf(code, "MINVALUE (%d) must be less than MAXVALUE (%d)", s.Minimum, s.Maximum)
	case s.Cache <= 0:
		return sqlstate.Errorf(code, "CACHE (%d) must be greater than zero", s.Cache)
	}
	return checkSequenceValue(s, "START", s.Start)
}

func checkSequenceValue(s *catalog.Sequence, clause string, value int64) error {
	switch {
	case value < s.Minimum:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "%s value (%d) cannot be less than MINVALUE (%d)", clause, value, s.Minimum)
	case value > s.Maximum:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "%s value (%d) cannot be greater than MAXVALUE (%d)", clause, value, s.Maximum)
	}
	return nil
}

// restartSequence gives the sequence new state, which is discarded if the transaction rolls back.
func (e *executor) restartSequence(sequence *catalog.Sequence, nextValue int64) error {
	if err := checkSequenceValue(sequence, "RESTART", nextValue); err != nil {
		return err
	}
	if sequence.ID != 0 {
		e.dropSequenceState(sequence)
	}
	if err := e.replaceSequenceID(sequence, kv.AccessExclusive); err != nil {
		return err
	}
	return e.Txn.CreateSequence(sequence.ID, kv.SequenceState{LastValue: nextValue})
}

// copySequenceState gives an altered sequence a copy of its state, so that a rollback also undoes the transaction's
// nextval and setval, as in PostgreSQL.
func (e *executor) copySequenceState(sequence *catalog.Sequence) (kv.SequenceState, error) {
	old := *sequence
	if err := e.replaceSequenceID(sequence, kv.FreezeSequence); err != nil {
		return kv.SequenceState{}, err
	}
	state, err := e.Txn.GetSequence(e.StatementContext, old.ID)
	if err != nil {
		return state, err
	}
	e.dropSequenceState(&old)
	return state, e.Txn.CreateSequence(sequence.ID, state)
}

// replaceSequenceID locks the committed state of sequence, if it has one, in mode.
func (e *executor) replaceSequenceID(sequence *catalog.Sequence, mode kv.SpanLockMode) (err error) {
	oldID, before := sequence.ID, e.Catalog
	if sequence.ID, err = e.allocateIndexID(&sequence.Header); err != nil {
		return err
	}
	if oldID == 0 || !e.committed.HasAllocatedIndexID(oldID) {
		return nil
	}
	if err := e.put(sequence); err != nil {
		return err
	}
	// The blocks that the change waits for may still need values.
	if err := e.host.ExcludeReaders([]catalog.OID{sequence.OID}, before, e.Catalog); err != nil {
		return err
	}
	return e.Txn.LockSpans(e.StatementContext, []keys.Span{{Start: keys.AppendIndexID(nil, oldID)}}, mode, false)
}

func (e *executor) dropSequenceState(sequence *catalog.Sequence) {
	e.dropIndexID(sequence.ID)
}

// configureSequence applies the options of CREATE SEQUENCE or ALTER SEQUENCE.
func (e *executor) configureSequence(sequence *catalog.Sequence, options map[string]*pg.DefElem) error {
	old := *sequence
	if options["sequence_name"] != nil {
		return sqlstate.Errorf(sqlstate.SyntaxError, "invalid sequence option SEQUENCE NAME")
	}
	if err := e.applySequenceOptions(sequence, options); err != nil {
		return err
	}
	if option := options["owned_by"]; option != nil {
		if err := e.setSequenceOwner(sequence, option.Arg.GetList().GetItems()); err != nil {
			return err
		}
	}
	switch restart := options["restart"]; {
	case restart.GetArg() != nil:
		value, err := parseIntegerOption(restart)
		if err != nil {
			return err
		}
		return e.restartSequence(sequence, value)
	case restart != nil || sequence.ID == 0:
		return e.restartSequence(sequence, sequence.Start)
	case len(options) == 0 || len(options) == 1 && options["owned_by"] != nil:
		return nil
	}
	state, err := e.copySequenceState(sequence)
	if err != nil || sequence.Minimum <= old.Minimum && sequence.Maximum >= old.Maximum {
		return err
	}
	return checkSequenceValue(sequence, "RESTART", state.LastValue)
}

func (e *executor) setSequenceOwner(sequence *catalog.Sequence, names []*pg.Node) error {
	if e.Catalog.IsIdentitySequence(sequence) {
		return sqlstate.Errorf(sqlstate.FeatureNotSupported, "cannot change ownership of identity sequence")
	}
	if len(names) == 1 {
		if names[0].GetString_().GetSval() != "none" {
			return sqlstate.Errorf(sqlstate.SyntaxError, "invalid OWNED BY option").WithHint("Specify OWNED BY table.column or OWNED BY NONE.")
		}
		sequence.OwnerTableOID, sequence.OwnerColumnID = 0, 0
		return nil
	}
	owner, err := e.resolveTablePart(pg.ObjectType_OBJECT_COLUMN, names)
	if err != nil {
		return err
	}
	if e.Catalog.GetTable(owner.OID).SchemaOID != sequence.SchemaOID {
		return sqlstate.Errorf(sqlstate.ObjectNotInPrerequisiteState, "sequence must be in same schema as table it is linked to")
	}
	sequence.OwnerTableOID, sequence.OwnerColumnID = owner.OID, owner.ColumnID
	return nil
}

func (e *executor) createSequence(statement *pg.CreateSeqStmt) error {
	header, err := e.resolveNewRelation(statement.Sequence)
	if err != nil {
		return err
	}
	if err := e.checkRelationNameUnused(header.SchemaOID, header.Name); err != nil {
		return e.skipDuplicate(statement.IfNotExists, err)
	}
	options, err := collectOptions(statement.Options)
	if err != nil {
		return err
	}
	sequence := newSequence(types.Int8)
	sequence.Header = header
	sequence.OID = e.editor.AllocateOIDs(header.SchemaOID, 1)
	if err := e.configureSequence(sequence, options); err != nil {
		return err
	}
	return e.put(sequence)
}

func (e *executor) alterSequence(statement *pg.AlterSeqStmt) error {
	relation, err := e.resolveRelationOfKind(statement.Sequence, pg.ObjectType_OBJECT_SEQUENCE)
	if err != nil {
		return e.skipMissing(statement.MissingOk, err)
	}
	options, err := collectOptions(statement.Options)
	if err != nil {
		return err
	}
	return e.changeSequence(relation.Sequence, options)
}

func (e *executor) changeSequence(sequence *catalog.Sequence, options map[string]*pg.DefElem) error {
	return edit(e, sequence, func(sequence *catalog.Sequence) error { return e.configureSequence(sequence, options) })
}

func checkIdentityType(columnType *types.Type) error {
	if columnType.Family != types.FamilyInt || columnType.Domain != nil {
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
	}
	return nil
}

// addIdentity applies GENERATED ... AS IDENTITY to column.
func (t *tableEditor) addIdentity(column *catalog.Column, constraint *pg.Constraint) error {
	// The dump of an earlier release's table can add an identity to a column of a domain.
	if column.Type.Family != types.FamilyInt {
		return checkIdentityType(column.Type)
	}
	options, err := collectOptions(constraint.Options)
	if err != nil {
		return err
	}
	if options["as"] != nil || options["owned_by"] != nil {
		return sqlstate.Errorf(sqlstate.SyntaxError, "conflicting or redundant options")
	}
	sequence := newSequence(column.Type)
	if names := catalog.GetStrings(options["sequence_name"].GetArg().GetList().GetItems()); len(names) > 0 {
		if sequence.Name = names[len(names)-1]; t.hasRelation(sequence.Name) {
			return newDuplicateRelationError(sequence.Name)
		}
	}
	if err := t.applySequenceOptions(sequence, options); err != nil {
		return err
	}
	column.Identity = catalog.Identity(constraint.GeneratedWhen[0])
	return t.attachSequence(column, sequence)
}

// attachSequence creates sequence as the source of a serial or identity column, and names it if it has no name.
func (t *tableEditor) attachSequence(column *catalog.Column, sequence *catalog.Sequence) error {
	sequence.Name = cmp.Or(sequence.Name, chooseName(t.table.Name, []string{column.Name}, "seq", t.hasRelation))
	sequence.OID, sequence.SchemaOID, sequence.ID = t.allocateOID(), t.table.SchemaOID, 0
	sequence.OwnerTableOID, sequence.OwnerColumnID = t.table.OID, column.ID
	if err := t.restartSequence(sequence, sequence.Start); err != nil {
		return err
	}
	column.NotNull = true
	column.Default = fmt.Sprintf("nextval('%d'::regclass)", sequence.OID)
	column.Dependencies = []catalog.Dependency{{OID: sequence.OID}}
	if column.Identity == catalog.IdentityNone {
		column.DefaultOID = t.allocateOID()
	}
	if err := t.put(sequence); err != nil {
		return err
	}
	return t.save()
}
