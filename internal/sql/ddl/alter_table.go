package ddl

import (
	"fmt"
	"regexp"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The subcommands of one ALTER TABLE run in these passes, whatever their written order.
const (
	passDrop = iota
	passAlterType
	passAddColumn
	passColumnAttributes
	passAddKey
	passOther
)

func getPass(command *pg.AlterTableCmd) int {
	switch command.Subtype {
	case pg.AlterTableType_AT_DropColumn, pg.AlterTableType_AT_DropConstraint, pg.AlterTableType_AT_DropNotNull,
		pg.AlterTableType_AT_DropIdentity, pg.AlterTableType_AT_DropExpression:
		return passDrop
	case pg.AlterTableType_AT_ColumnDefault:
		if command.Def == nil {
			return passDrop
		}
	case pg.AlterTableType_AT_AlterColumnType:
		return passAlterType
	case pg.AlterTableType_AT_AddColumn:
		return passAddColumn
	case pg.AlterTableType_AT_SetNotNull:
		return passColumnAttributes
	case pg.AlterTableType_AT_AddConstraint:
		if kind := command.Def.GetConstraint().Contype; kind == pg.ConstrType_CONSTR_PRIMARY || kind == pg.ConstrType_CONSTR_UNIQUE {
			return passAddKey
		}
	}
	return passOther
}

// alterRelation executes ALTER TABLE, and the forms of ALTER VIEW, INDEX and SEQUENCE that share its grammar.
func (e *executor) alterRelation(statement *pg.AlterTableStmt) error {
	relation, err := e.resolveAlteredRelation(statement.Relation, statement.Objtype)
	if err != nil {
		return e.skipMissing(statement.MissingOk, err)
	}
	var newOwner *pg.RoleSpec
	var passes [passOther + 1][]*pg.AlterTableCmd
	for _, node := range statement.Cmds {
		command := node.GetAlterTableCmd()
		switch {
		case command.Subtype == pg.AlterTableType_AT_ChangeOwner:
			newOwner = command.Newowner
		case relation.Sequence != nil && (command.Subtype == pg.AlterTableType_AT_SetLogged || command.Subtype == pg.AlterTableType_AT_SetUnLogged):
		case relation.Index != nil && command.Subtype == pg.AlterTableType_AT_SetStatistics:
		case isApplicable(command, relation):
			passes[getPass(command)] = append(passes[getPass(command)], command)
		default:
			err = newRelationKindError(relation, `ALTER action %s cannot be performed on relation "%s"`,
				describeCommand(command), statement.Relation.Relname)
		}
		if err != nil {
			return err
		}
	}
	if err := e.runPasses(passes, relation); err != nil || newOwner == nil {
		return err
	}
	return e.changeOwner(relation.GetHeader().OID, newOwner)
}

func (e *executor) runPasses(passes [passOther + 1][]*pg.AlterTableCmd, relation catalog.Relation) error {
	if relation.Table == nil {
		return nil
	}
	e.alteredTableOID = relation.Table.OID
	return e.editTable(relation.Table, func(t *tableEditor) error {
		for pass, commands := range passes {
			if err := t.runPass(pass, commands, relation); err != nil {
				return explainDroppedInput(err, pass, passes[passDrop])
			}
		}
		return nil
	})
}

// explainDroppedInput replaces the error of a type change whose USING expression reads a column that one of drops has removed.
func explainDroppedInput(err error, pass int, drops []*pg.AlterTableCmd) error {
	for _, drop := range drops {
		if pass == passAlterType && drop.Subtype == pg.AlterTableType_AT_DropColumn &&
			sqlstate.Convert(err).Message == fmt.Sprintf(`column "%s" does not exist`, drop.Name) {
			return sqlstate.Unsupportedf("USING a column that the same statement drops").WithHint("Drop the column in a later statement.")
		}
	}
	return err
}

func isApplicable(command *pg.AlterTableCmd, relation catalog.Relation) bool {
	switch command.Subtype {
	case pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions, pg.AlterTableType_AT_SetTableSpace:
		return relation.Sequence == nil
	}
	if relation.Table == nil || relation.Index != nil {
		return false
	}
	// The grammar of ALTER TYPE has only the commands that apply to a composite type.
	kind := relation.Table.Kind
	return kind == catalog.KindTable || kind == catalog.KindCompositeType ||
		kind == catalog.KindView && command.Subtype == pg.AlterTableType_AT_ColumnDefault
}

var wordBoundary = regexp.MustCompile(`([a-z])([A-Z])`)

// describeCommand turns AT_AddColumn into ADD COLUMN.
func describeCommand(command *pg.AlterTableCmd) string {
	return strings.ToUpper(wordBoundary.ReplaceAllString(strings.TrimPrefix(command.Subtype.String(), "AT_"), "$1 $2"))
}

func (t *tableEditor) runPass(pass int, commands []*pg.AlterTableCmd, relation catalog.Relation) error {
	if pass == passAlterType && len(commands) > 0 {
		return t.alterColumnTypes(commands)
	}
	for _, command := range commands {
		if err := t.runCommand(command, relation); err != nil {
			return err
		}
		if err := t.save(); err != nil {
			return err
		}
	}
	return nil
}

func (t *tableEditor) runCommand(command *pg.AlterTableCmd, relation catalog.Relation) error {
	switch command.Subtype {
	case pg.AlterTableType_AT_AddColumn:
		return t.addColumn(command)
	case pg.AlterTableType_AT_DropColumn:
		column, err := t.table.ResolveColumn(command.Name)
		if err != nil {
			return t.skipMissing(command.MissingOk, err)
		}
		return t.dropPart(catalog.Dependency{OID: t.table.OID, ColumnID: column.ID}, command.Behavior)
	case pg.AlterTableType_AT_ColumnDefault, pg.AlterTableType_AT_SetNotNull, pg.AlterTableType_AT_DropNotNull,
		pg.AlterTableType_AT_AddIdentity, pg.AlterTableType_AT_SetIdentity, pg.AlterTableType_AT_DropIdentity,
		pg.AlterTableType_AT_SetExpression, pg.AlterTableType_AT_DropExpression, pg.AlterTableType_AT_SetStatistics,
		pg.AlterTableType_AT_SetOptions, pg.AlterTableType_AT_ResetOptions, pg.AlterTableType_AT_SetStorage, pg.AlterTableType_AT_SetCompression:
		return t.alterColumn(command)
	case pg.AlterTableType_AT_AddConstraint:
		return t.addConstraint(command.Def.GetConstraint())
	case pg.AlterTableType_AT_DropConstraint:
		return t.dropConstraint(command)
	case pg.AlterTableType_AT_ValidateConstraint:
		return t.validateConstraint(command.Name)
	case pg.AlterTableType_AT_AlterConstraint:
		return t.alterConstraint(command.Def.GetConstraint())
	case pg.AlterTableType_AT_SetRelOptions, pg.AlterTableType_AT_ResetRelOptions:
		return t.alterStorageParameters(command, relation.Index)
	case pg.AlterTableType_AT_SetTableSpace:
		return checkTablespace(command.Name)
	case pg.AlterTableType_AT_ClusterOn, pg.AlterTableType_AT_DropCluster:
		return t.setClusteredIndex(command.Name)
	case pg.AlterTableType_AT_ReplicaIdentity:
		return t.setReplicaIdentity(command.Def.GetReplicaIdentityStmt())
	case pg.AlterTableType_AT_EnableTrig, pg.AlterTableType_AT_EnableAlwaysTrig, pg.AlterTableType_AT_EnableTrigAll,
		pg.AlterTableType_AT_EnableTrigUser:
		return t.setTriggerMode(command.Name, false, command.Subtype == pg.AlterTableType_AT_EnableAlwaysTrig)
	case pg.AlterTableType_AT_DisableTrig, pg.AlterTableType_AT_DisableTrigUser:
		return t.setTriggerMode(command.Name, true, false)
	case pg.AlterTableType_AT_DisableTrigAll:
		return t.disableAllTriggers()
	case pg.AlterTableType_AT_EnableRowSecurity, pg.AlterTableType_AT_DisableRowSecurity:
		t.table.RowSecurity = command.Subtype == pg.AlterTableType_AT_EnableRowSecurity
	case pg.AlterTableType_AT_SetLogged, pg.AlterTableType_AT_SetUnLogged:
		t.table.Unlogged = command.Subtype == pg.AlterTableType_AT_SetUnLogged
	case pg.AlterTableType_AT_ForceRowSecurity, pg.AlterTableType_AT_NoForceRowSecurity:
		t.table.ForcesRowSecurity = command.Subtype == pg.AlterTableType_AT_ForceRowSecurity
	case pg.AlterTableType_AT_DropOids:
		// This sets what always holds.
	default:
		return sqlstate.Unsupportedf("ALTER TABLE action %s", describeCommand(command))
	}
	return nil
}

// alterStorageParameters changes the parameters of index or, if that is nil, of the table.
func (t *tableEditor) alterStorageParameters(command *pg.AlterTableCmd, index *catalog.Index) (err error) {
	parameters, nodes := &t.table.Options, command.Def.GetList().GetItems()
	if index != nil {
		parameters = &t.table.GetIndex(index.OID).Options
	}
	if command.Subtype == pg.AlterTableType_AT_SetRelOptions {
		if *parameters, err = setStorageParameters(*parameters, nodes); err != nil {
			return err
		}
		return t.checkViewOptions()
	}
	for _, node := range nodes {
		*parameters = removeAssignment(*parameters, node.GetDefElem().Defname)
	}
	return nil
}

// disableAllTriggers fails for a table with foreign keys, whose internal triggers only a superuser may disable.
func (t *tableEditor) disableAllTriggers() error {
	inbound := t.Catalog.GetInboundForeignKeys(t.table)
	if len(t.table.ForeignKeys)+len(inbound) > 0 {
		return sqlstate.Errorf(sqlstate.InsufficientPrivilege,
			`permission denied: the foreign key triggers of table "%s" are system triggers`, t.table.Name)
	}
	return t.setTriggerMode("", true, false)
}

// setTriggerMode changes the named trigger, or every trigger if name is empty.
func (t *tableEditor) setTriggerMode(name string, isDisabled, isAlwaysEnabled bool) error {
	triggers := t.table.Triggers
	if name != "" {
		trigger := t.table.FindTrigger(name)
		if trigger == nil {
			return newUndefinedPartError("trigger", name, t.table)
		}
		triggers = []*catalog.Trigger{trigger}
	}
	for _, trigger := range triggers {
		trigger.Disabled, trigger.IsAlwaysEnabled = isDisabled, isAlwaysEnabled
	}
	return nil
}
