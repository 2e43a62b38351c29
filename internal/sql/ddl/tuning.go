package ddl

import (
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The clauses in this file tune PostgreSQL's planner, heap and logical replication. They are recorded for the system
// catalogs, and have no other effect.

var (
	storageModes       = map[string]byte{"plain": 'p', "external": 'e', "extended": 'x', "main": 'm'}
	compressionMethods = map[string]byte{"pglz": 'p', "lz4": 'l'}
)

const maxStatisticsTarget = 10000

func getTuning(column *catalog.Column) *catalog.ColumnTuning {
	if column.Tuning == nil {
		column.Tuning = &catalog.ColumnTuning{}
	}
	return column.Tuning
}

// setColumnStorage applies a storage mode and a compression method, either of which may be empty.
func setColumnStorage(column *catalog.Column, mode, method string) error {
	mode, method = strings.ToLower(mode), strings.ToLower(method)
	switch {
	case mode != "" && mode != "default" && storageModes[mode] == 0:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid storage type "%s"`, mode)
	case method != "" && method != "default" && compressionMethods[method] == 0:
		return sqlstate.Errorf(sqlstate.InvalidParameterValue, `invalid compression method "%s"`, method)
	}
	if mode != "" {
		getTuning(column).Storage = storageModes[mode]
	}
	if method != "" {
		getTuning(column).Compression = compressionMethods[method]
	}
	return nil
}

// tuneColumn runs SET STATISTICS, SET STORAGE, SET COMPRESSION, or SET or RESET of options.
func tuneColumn(column *catalog.Column, command *pg.AlterTableCmd) error {
	switch tuning := getTuning(column); command.Subtype {
	case pg.AlterTableType_AT_SetStorage:
		return setColumnStorage(column, getOptionText(command.Def), "")
	case pg.AlterTableType_AT_SetCompression:
		return setColumnStorage(column, "", getOptionText(command.Def))
	case pg.AlterTableType_AT_SetStatistics:
		switch target := int(command.Def.GetInteger().GetIval()); {
		case command.Def == nil || target == -1:
			tuning.StatisticsTarget = ""
		case target < 0:
			return sqlstate.Errorf(sqlstate.InvalidParameterValue, "statistics target %d is too low", target)
		default:
			tuning.StatisticsTarget = strconv.Itoa(min(target, maxStatisticsTarget))
		}
	default:
		for _, node := range command.Def.GetList().GetItems() {
			option := node.GetDefElem()
			tuning.Options = removeAssignment(tuning.Options, option.Defname)
			if command.Subtype == pg.AlterTableType_AT_ResetOptions {
				continue
			}
			if !slices.Contains([]string{"n_distinct", "n_distinct_inherited"}, option.Defname) {
				return sqlstate.Errorf(sqlstate.InvalidParameterValue, `unrecognized parameter "%s"`, option.Defname)
			}
			tuning.Options = append(tuning.Options, option.Defname+"="+getOptionText(option.Arg))
		}
	}
	return nil
}

func (e *executor) executeCluster(statement *pg.ClusterStmt) error {
	if statement.Relation == nil {
		return nil
	}
	table, err := e.resolveMaintainedTable(statement.Relation)
	if err != nil || statement.Indexname == "" {
		return err
	}
	return e.editTable(table, func(t *tableEditor) error { return t.setClusteredIndex(statement.Indexname) })
}

// setClusteredIndex marks only the named index, or none if name is empty.
func (t *tableEditor) setClusteredIndex(name string) error {
	if name != "" && t.table.FindIndex(name) == nil {
		return newUndefinedPartError("index", name, t.table)
	}
	for index := range t.table.IterateIndexes() {
		index.IsClustered = index.Name == name
	}
	return nil
}

func (t *tableEditor) setReplicaIdentity(clause *pg.ReplicaIdentityStmt) error {
	if clause.Name != "" && t.table.FindIndex(clause.Name) == nil {
		return newUndefinedPartError("index", clause.Name, t.table)
	}
	t.table.ReplicaIdentity = clause.IdentityType[0]
	if t.table.ReplicaIdentity == 'd' {
		t.table.ReplicaIdentity = 0
	}
	for index := range t.table.IterateIndexes() {
		index.IsReplicaIdentity = index.Name == clause.Name
	}
	return nil
}
