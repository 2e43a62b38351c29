package plan

import (
	"slices"

	"github.com/baltra/baltradb/internal/sql/builtins"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/table"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// Reference is a foreign key with the access paths that enforce it. The child table declares it, and references the
// parent table. ChildPositions, ParentPositions, ToParent and ToChild parallel ForeignKey.Columns.
type Reference struct {
	ForeignKey                      *catalog.ForeignKey
	Child, Parent                   *catalog.Table
	ChildSchemaName                 string
	ChildPositions, ParentPositions []int
	// DeletePositions are the child's columns that ON DELETE SET NULL or SET DEFAULT assigns.
	DeletePositions []int
	// ToParent converts a child's value for encoding as a parent's key; ToChild assigns a parent's value to the child.
	ToParent, ToChild []builtins.Cast
	// IsTruncated is set where ToParent drops the time of day, so that only a value that ToChild restores has a parent.
	IsTruncated []bool
	// ParentPath covers every column of its unique index.
	ParentPath KeyPath
	// ChildPath has no Index if finding children takes a scan of the whole table.
	ChildPath KeyPath
	// ChildDecoder writes a child row's values of ForeignKey.Columns.
	ChildDecoder *table.Decoder
	// WritableChild is set on an inbound reference whose actions modify the child.
	WritableChild *WritableTable
}

// KeyPath is an index whose leading key columns belong to a foreign key.
type KeyPath struct {
	Index *catalog.Index
	// Ordinals has, for each of those key columns, its index in ForeignKey.Columns.
	Ordinals []int
}

// IsModifyingAction reports whether action changes the referencing rows instead of rejecting the statement.
func IsModifyingAction(action catalog.ReferentialAction) bool {
	return action != catalog.ActionNoAction && action != catalog.ActionRestrict
}

// NewReference plans the enforcement of a foreign key of child.
func NewReference(schema *catalog.Catalog, child *catalog.Table, foreignKey *catalog.ForeignKey) (*Reference, error) {
	parent := schema.GetTable(foreignKey.ReferencedTableOID)
	reference := &Reference{
		ForeignKey: foreignKey, Child: child, Parent: parent, ChildSchemaName: schema.GetSchemaName(child),
		ChildPositions:  FindPositions(child, foreignKey.Columns),
		ParentPositions: FindPositions(parent, foreignKey.ReferencedColumns),
		DeletePositions: FindPositions(child, foreignKey.OnDeleteColumns),
		ParentPath:      newKeyPath(parent.GetIndex(foreignKey.ReferencedIndexOID), foreignKey.ReferencedColumns),
	}
	if len(reference.DeletePositions) == 0 {
		reference.DeletePositions = reference.ChildPositions
	}
	slots := slices.Repeat([]int{-1}, len(child.Columns))
	// An index of the child can be searched with a parent's value only where both have the same key encoding.
	searchableColumns := slices.Clone(foreignKey.Columns)
	for i, position := range reference.ChildPositions {
		slots[position] = i
		childType, parentType := child.Columns[position].Type, parent.Columns[reference.ParentPositions[i]].Type
		if err := reference.addCasts(childType, parentType); err != nil {
			return nil, err
		}
		if childType.Family != parentType.Family {
			searchableColumns[i] = -1
		}
	}
	reference.ChildDecoder = table.NewDecoder(child, slots)
	for index := range child.IterateIndexes() {
		path := newKeyPath(index, searchableColumns)
		if index.IsStored() && !index.IsInverted() && !index.IsInvalid && index.Predicate == "" && len(path.Ordinals) > len(reference.ChildPath.Ordinals) {
			reference.ChildPath = path
		}
	}
	return reference, nil
}

func (r *Reference) addCasts(childType, parentType *types.Type) error {
	toParent, hasParentCast := builtins.Cast{}, true
	if childType.Family != parentType.Family {
		toParent, hasParentCast = builtins.FindCast(childType, parentType.GetBaseType(), builtins.Assignment)
	}
	toChild, hasChildCast := builtins.FindCast(parentType, childType, builtins.Assignment)
	if !hasParentCast || !hasChildCast {
		return sqlstate.Unsupportedf("foreign key \"%s\" from type %s to type %s", r.ForeignKey.Name, childType, parentType)
	}
	r.ToParent, r.ToChild = append(r.ToParent, toParent), append(r.ToChild, toChild)
	r.IsTruncated = append(r.IsTruncated, parentType.Family == types.FamilyDate && childType.Family != types.FamilyDate)
	return nil
}

// newKeyPath returns the longest prefix of index that consists of columns.
func newKeyPath(index *catalog.Index, columns []catalog.ColumnID) KeyPath {
	path := KeyPath{Index: index}
	for _, key := range index.Keys {
		ordinal := slices.Index(columns, key.ColumnID)
		if ordinal < 0 {
			break
		}
		path.Ordinals = append(path.Ordinals, ordinal)
	}
	return path
}
