package ddl

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// maxReportedDependentCount is the number of objects that an error or notice lists.
const maxReportedDependentCount = 100

// deletion is one object or column that a statement drops.
type deletion struct {
	object, cause catalog.Dependency
	// isImplied is set if the object is dropped even without CASCADE.
	isImplied bool
}

// deletionSet is the closure of a DROP over the dependency edges.
type deletionSet struct {
	catalog  *catalog.Catalog
	ordered  []*deletion // Dependents precede the objects they depend on.
	byObject map[catalog.Dependency]*deletion
	// edges holds the edges to each OID, with the newest dependent first.
	edges map[catalog.OID][]catalog.DependencyEdge
	// owners maps each object that cannot be dropped alone to the object that it is internal to.
	owners map[catalog.Dependency]catalog.Dependency
}

func (e *executor) findDeletions(targets []catalog.Dependency) (*deletionSet, error) {
	set := &deletionSet{
		catalog: e.Catalog, byObject: map[catalog.Dependency]*deletion{},
		edges: map[catalog.OID][]catalog.DependencyEdge{}, owners: map[catalog.Dependency]catalog.Dependency{},
	}
	edges := e.Catalog.ListDependencyEdges()
	for _, edge := range edges {
		set.edges[edge.Referenced.OID] = append(set.edges[edge.Referenced.OID], edge)
		if edge.Kind == catalog.DependencyInternal {
			set.owners[edge.Dependent] = edge.Referenced
		}
	}
	for _, target := range targets {
		if owner, isInternal := set.owners[target]; isInternal {
			description := e.describeObject(owner)
			return nil, sqlstate.Errorf(sqlstate.DependentObjectsStillExist,
				"cannot drop %s because %s requires it", e.describeObject(target), description).
				WithHint("You can drop %s instead.", description)
		}
		set.add(deletion{object: target, isImplied: true})
	}
	return set, e.Meter.Step(len(edges))
}

func (s *deletionSet) contains(object catalog.Dependency) bool { return s.byObject[object] != nil }

// includes is contains, except that a table includes its columns.
func (s *deletionSet) includes(object catalog.Dependency) bool {
	return s.contains(object) || s.contains(catalog.Dependency{OID: object.OID})
}

func (s *deletionSet) add(added deletion) {
	// A view cannot lose a column, so it is dropped whole.
	if added.object.ColumnID != 0 && s.catalog.GetTable(added.object.OID).Query != "" {
		added.object.ColumnID = 0
	}
	if existing := s.byObject[added.object]; existing != nil {
		existing.isImplied = existing.isImplied || added.isImplied
		return
	}
	if owner, isInternal := s.owners[added.object]; isInternal && !s.includes(owner) {
		added.object = owner
		s.add(added)
		return
	}
	s.byObject[added.object] = &added
	edges := slices.Clone(s.edges[added.object.OID])
	slices.SortStableFunc(edges, func(a, b catalog.DependencyEdge) int {
		return cmp.Or(cmp.Compare(b.Dependent.OID, a.Dependent.OID), cmp.Compare(a.Dependent.ColumnID, b.Dependent.ColumnID))
	})
	for _, edge := range edges {
		if added.object.ColumnID == 0 || edge.Referenced == added.object {
			s.add(deletion{object: edge.Dependent, cause: added.object, isImplied: edge.Kind != catalog.DependencyNormal})
		}
	}
	s.ordered = append(s.ordered, &added)
}

// listChangedTables returns the tables that remain but lose a column or another part.
func (s *deletionSet) listChangedTables() []*catalog.Table {
	var tables []*catalog.Table
	for _, deleted := range s.ordered {
		table := cmp.Or(s.catalog.GetTable(deleted.object.OID), s.catalog.GetOwningTable(deleted.object.OID))
		if table != nil && !s.contains(catalog.Dependency{OID: table.OID}) && !slices.Contains(tables, table) {
			tables = append(tables, table)
		}
	}
	return tables
}

// reportDependents fails if deletions needs CASCADE and behavior lacks it, and otherwise says what CASCADE drops.
func (e *executor) reportDependents(deletions *deletionSet, targets []catalog.Dependency, behavior pg.DropBehavior) error {
	var lines []string
	count := 0
	for _, deleted := range slices.Backward(deletions.ordered) {
		if deleted.isImplied || deleted.object.ColumnID != 0 && deletions.contains(catalog.Dependency{OID: deleted.object.OID}) {
			continue
		}
		switch count++; {
		case count > maxReportedDependentCount:
		case behavior == pg.DropBehavior_DROP_CASCADE:
			lines = append(lines, "drop cascades to "+e.describeObject(deleted.object))
		default:
			lines = append(lines, e.describeObject(deleted.object)+" depends on "+e.describeObject(deleted.cause))
		}
	}
	if count > len(lines) {
		lines = append(lines, fmt.Sprintf("and %d other objects", count-len(lines)))
	}
	detail := strings.Join(lines, "\n")
	switch {
	case count == 0:
	case behavior != pg.DropBehavior_DROP_CASCADE:
		message := "cannot drop desired object(s) because other objects depend on them"
		if len(targets) == 1 {
			message = fmt.Sprintf("cannot drop %s because other objects depend on it", e.describeObject(targets[0]))
		}
		return &sqlstate.Error{Code: sqlstate.DependentObjectsStillExist, Message: message, Detail: detail,
			Hint: "Use DROP ... CASCADE to drop the dependent objects too."}
	case count == 1:
		e.addNotice(sqlstate.SuccessfulCompletion, "%s", detail)
	default:
		e.addNotice(sqlstate.SuccessfulCompletion, "drop cascades to %d other objects", count)
		e.notices[len(e.notices)-1].Detail = detail
	}
	return nil
}

func (e *executor) describeObject(target catalog.Dependency) string {
	return e.getNames().DescribeObject(target)
}
