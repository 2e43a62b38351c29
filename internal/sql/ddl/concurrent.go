package ddl

import (
	"errors"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/exec"
)

// ErrBuildRemoved states that another transaction has removed a building index, so that its statement must start again.
var ErrBuildRemoved = errors.New("another schema change has removed the index that was being built")

// ConcurrentChange is a statement with CONCURRENTLY. Start, each batch of its builds and Finish commit separately, and each
// can be repeated until it has. See journal/online-index-builds.md.
type ConcurrentChange struct {
	node *pg.Node
	// Builds is set by Start. If it is empty, Start has executed the whole statement.
	Builds []*IndexBuild
}

// NewConcurrentChange returns nil unless node creates, rebuilds or drops an index with CONCURRENTLY.
func NewConcurrentChange(node *pg.Node) *ConcurrentChange {
	isConcurrently := func(option *pg.Node) bool { return option.GetDefElem().GetDefname() == "concurrently" }
	if node.GetIndexStmt().GetConcurrent() || node.GetDropStmt().GetConcurrent() || slices.ContainsFunc(node.GetReindexStmt().GetParams(), isConcurrently) {
		return &ConcurrentChange{node: node}
	}
	return nil
}

// Start executes the statement, but adds a building index in place of each backfill.
func (c *ConcurrentChange) Start(environment *exec.Environment, host Host) (Result, error) {
	c.Builds = nil
	tag, run := dispatch(c.node)
	return execute(environment, host, tag, func(e *executor) error {
		e.concurrent = c
		return run(e)
	})
}

// Finish makes the complete builds visible.
func (c *ConcurrentChange) Finish(environment *exec.Environment, host Host) (Result, error) {
	tag, _ := dispatch(c.node)
	return execute(environment, host, tag, func(e *executor) error {
		e.concurrent = c
		for _, build := range c.Builds {
			definition, position, err := build.findIndex(e.Catalog)
			if err == nil {
				err = e.editTable(definition, func(t *tableEditor) error { return t.publishIndex(position, c.node.GetIndexStmt()) })
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// canBuildConcurrently is false for storage that no other session writes, or that a migration has yet to repair.
func (t *tableEditor) canBuildConcurrently() bool {
	return t.concurrent != nil && !catalog.IsTemporary(t.table.OID) && !t.Catalog.NeedsMigration()
}

// startBuild hides index, which has a new ID. replacedOID is the index that will take over that ID, or zero.
func (t *tableEditor) startBuild(index *catalog.Index, replacedOID catalog.OID) error {
	index.OID, index.IsBuilding, index.IsInvalid = replacedOID, true, true
	t.concurrent.Builds = append(t.concurrent.Builds, &IndexBuild{tableOID: t.table.OID, IndexID: index.ID})
	return t.Catalog.CheckOwnRows(t.getSaved())
}

// publishIndex ends the build of t.table.Indexes[position]. statement is nil for REINDEX.
func (t *tableEditor) publishIndex(position int, statement *pg.IndexStmt) (err error) {
	built := t.table.Indexes[position]
	t.table.Indexes = slices.Delete(t.table.Indexes, position, position+1)
	if statement == nil {
		replaced := t.table.GetIndex(built.OID)
		if replaced == nil {
			return ErrBuildRemoved
		}
		t.dropIndexStorage(replaced)
		replaced.ID, replaced.IsInvalid = built.ID, false
		return nil
	}
	// A building index reserves no name.
	if err := t.checkRelationNameUnused(t.table.SchemaOID, statement.Idxname); err != nil {
		t.dropIndexStorage(built)
		return t.skipDuplicate(statement.IfNotExists, err)
	}
	built.Name, err = t.chooseIndexName(statement, catalog.ConstraintNone)
	built.OID, built.IsBuilding, built.IsInvalid = t.allocateOID(), false, false
	t.table.Indexes = append(t.table.Indexes, built)
	return err
}

// removeBuilds drops the building indexes of a private copy of a table, unless the statement is concurrent too. No other
// statement knows of them, so it could not keep them consistent.
func (e *executor) removeBuilds(definition *catalog.Table) {
	for _, id := range definition.RemoveIndexBuilds(func(*catalog.Index) bool { return e.concurrent == nil }) {
		e.dropIndexID(id)
	}
}

// removeDependentBuilds precedes a change or the removal of the object oid, which the building indexes of other tables may use.
func (e *executor) removeDependentBuilds(oid catalog.OID) error {
	if e.concurrent != nil || e.isRemovingBuilds || e.committed.GetObject(oid) == nil {
		return nil
	}
	e.isRemovingBuilds = true
	defer func() { e.isRemovingBuilds = false }()
	changed := e.committed.GetTable(oid)
	mayUseObject := func(index *catalog.Index) bool {
		return index.IsBuilding && slices.ContainsFunc(index.Dependencies, func(dependency catalog.Dependency) bool {
			return changed == nil || changed.IsType() || dependency.OID == oid
		})
	}
	for _, definition := range e.Catalog.ListTablesWithIndexBuilds() {
		if definition.OID != oid && slices.ContainsFunc(definition.Indexes, mayUseObject) {
			if err := e.editTable(definition, func(*tableEditor) error { return nil }); err != nil {
				return err
			}
		}
	}
	return nil
}
