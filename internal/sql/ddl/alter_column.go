package ddl

import (
	"cmp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

func (t *tableEditor) addColumn(command *pg.AlterTableCmd) error {
	definition := command.Def.GetColumnDef()
	if err := checkColumnNameUnused(t.table, definition.Colname); err != nil {
		return t.skipDuplicate(command.MissingOk, err)
	}
	if err := t.skipLostColumnIDs(); err != nil {
		return err
	}
	before := t.Catalog
	constraints, err := t.defineColumn(definition)
	if err != nil {
		return err
	}
	column := &t.table.Columns[len(t.table.Columns)-1]
	isGeneration := func(constraint *pg.Constraint) bool { return constraint.Contype == pg.ConstrType_CONSTR_GENERATED }
	if position := slices.IndexFunc(constraints, isGeneration); position >= 0 {
		if err := t.setGenerated(column, constraints[position].RawExpr); err != nil {
			return err
		}
	}
	if err := t.fillColumn(column); err != nil {
		return err
	}
	if err := t.addConstraints(slices.DeleteFunc(constraints, isGeneration)); err != nil {
		return err
	}
	return t.rewriteRowTypeUsers(before)
}

// fillColumn gives existing rows the value of a column's default or generation expression. It rewrites them only if
// the value can differ between rows.
func (t *tableEditor) fillColumn(column *catalog.Column) error {
	if err := t.save(); err != nil {
		return err
	}
	if text := cmp.Or(column.GetDefault(), column.Generated); text != "" {
		if err := t.checkRowTypeNotStored("add a column with a default to", nil); err != nil {
			return err
		}
		compiled := &evaluators{executor: t.executor, table: t.getSaved()}
		defer compiled.close()
		evaluate, err := compiled.compileTypedText(text, column.Type)
		if err != nil {
			return err
		}
		if column.Generated != "" || compiled.volatility == builtins.Volatile {
			return t.rebuild(compiled.table, map[catalog.ColumnID]table.Expression{column.ID: t.pinCatalog(evaluate)})
		}
		if column.MissingValue, err = evaluate(make([]types.Datum, len(t.table.Columns))); err != nil {
			return err
		}
	}
	if column.Type.ContainsDomain {
		if err := t.validateDomainColumn(column); err != nil {
			return err
		}
	}
	if column.NotNull && column.MissingValue.IsNull() {
		return t.validateNotNull(column)
	}
	return nil
}

// alterColumn runs an ALTER COLUMN subcommand other than TYPE.
func (t *tableEditor) alterColumn(command *pg.AlterTableCmd) error {
	column, err := t.table.ResolveColumn(command.Name)
	if err != nil {
		return err
	}
	switch command.Subtype {
	case pg.AlterTableType_AT_ColumnDefault:
		return t.alterDefault(column, command.Def)
	case pg.AlterTableType_AT_SetNotNull:
		if column.NotNull {
			return nil
		}
		column.NotNull = true
		return t.validateNotNull(column)
	case pg.AlterTableType_AT_DropNotNull:
		return t.dropNotNull(column)
	case pg.AlterTableType_AT_AddIdentity:
		return t.makeIdentity(column, command.Def.GetConstraint())
	case pg.AlterTableType_AT_SetIdentity, pg.AlterTableType_AT_DropIdentity:
		return t.alterIdentity(column, command)
	case pg.AlterTableType_AT_SetExpression, pg.AlterTableType_AT_DropExpression:
		return t.alterGeneration(column, command)
	default:
		return tuneColumn(column, command)
	}
}

func (t *tableEditor) newColumnError(code sqlstate.Code, column *catalog.Column, problem string) *sqlstate.Error {
	return sqlstate.Errorf(code, `column "%s" of relation "%s" %s`, column.Name, t.table.Name, problem)
}

// skipAbsentProperty implements the IF EXISTS of DROP IDENTITY and DROP EXPRESSION.
func (t *tableEditor) skipAbsentProperty(command *pg.AlterTableCmd, column *catalog.Column, problem string) error {
	err := t.newColumnError(sqlstate.ObjectNotInPrerequisiteState, column, problem)
	if !command.MissingOk {
		return err
	}
	t.addNotice(sqlstate.SuccessfulCompletion, "%s, skipping", err.Message)
	return nil
}

// alterDefault executes SET DEFAULT or, if expression is nil, DROP DEFAULT.
func (t *tableEditor) alterDefault(column *catalog.Column, expression *pg.Node) error {
	const hint = "Use ALTER TABLE ... ALTER COLUMN ... %s instead."
	switch {
	case column.Identity != catalog.IdentityNone && expression != nil:
		return t.newColumnError(sqlstate.SyntaxError, column, "is an identity column")
	case column.Identity != catalog.IdentityNone:
		return t.newColumnError(sqlstate.SyntaxError, column, "is an identity column").WithHint(hint, "DROP IDENTITY")
	case column.Generated != "" && expression != nil:
		return t.newColumnError(sqlstate.SyntaxError, column, "is a generated column").WithHint(hint, "SET EXPRESSION")
	case column.Generated != "":
		return t.newColumnError(sqlstate.SyntaxError, column, "is a generated column").WithHint(hint, "DROP EXPRESSION")
	}
	return t.setDefault(column, expression)
}

func (t *tableEditor) dropNotNull(column *catalog.Column) error {
	if column.Identity != catalog.IdentityNone {
		return t.newColumnError(sqlstate.SyntaxError, column, "is an identity column")
	}
	if slices.Contains(t.table.Primary.GetKeyColumnIDs(), column.ID) {
		return sqlstate.Errorf(sqlstate.InvalidTableDefinition, `column "%s" is in a primary key`, column.Name)
	}
	column.NotNull = false
	return nil
}

func (t *tableEditor) makeIdentity(column *catalog.Column, constraint *pg.Constraint) error {
	var problem string
	switch {
	case !column.NotNull:
		problem = "must be declared NOT NULL before identity can be added"
	case column.Identity != catalog.IdentityNone:
		problem = "is already an identity column"
	case column.DefaultOID != 0:
		problem = "already has a default value"
	default:
		return t.addIdentity(column, constraint)
	}
	return t.newColumnError(sqlstate.ObjectNotInPrerequisiteState, column, problem)
}

func (t *tableEditor) alterIdentity(column *catalog.Column, command *pg.AlterTableCmd) error {
	if column.Identity == catalog.IdentityNone {
		return t.skipAbsentProperty(command, column, "is not an identity column")
	}
	sequence := t.Catalog.GetIdentitySequence(column)
	if command.Subtype == pg.AlterTableType_AT_DropIdentity {
		column.Identity, column.Default, column.Dependencies = catalog.IdentityNone, "", nil
		return t.dropPart(catalog.Dependency{OID: sequence.OID}, pg.DropBehavior_DROP_RESTRICT)
	}
	options, err := collectOptions(command.Def.GetList().GetItems())
	if err != nil {
		return err
	}
	if mode := options["generated"]; mode != nil {
		column.Identity = catalog.Identity(mode.Arg.GetInteger().GetIval())
		delete(options, "generated")
	}
	return t.changeSequence(sequence, options)
}

func (t *tableEditor) alterGeneration(column *catalog.Column, command *pg.AlterTableCmd) error {
	if column.Generated == "" {
		return t.skipAbsentProperty(command, column, "is not a stored generated column")
	}
	if command.Subtype == pg.AlterTableType_AT_DropExpression {
		column.Generated, column.Dependencies, column.DefaultOID = "", nil, 0
		return nil
	}
	if err := t.setGenerated(column, command.Def); err != nil {
		return err
	}
	if err := t.fillColumn(column); err != nil {
		return err
	}
	return t.revalidateConstraints([]catalog.ColumnID{column.ID}, true)
}
