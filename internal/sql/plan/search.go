package plan

import (
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/inverted"
)

// SearchScan finds the rows of a table through inverted indexes, in primary-key order.
type SearchScan struct {
	Condition *SearchCondition
	// Rows and ExactRows describe how the candidates are decoded and filtered. ExactRows is for those that are known to
	// satisfy Condition, and lacks the filters that it stands for.
	Rows, ExactRows *Scan
	// HasCostlyCheck is set if those filters evaluate an index expression.
	HasCostlyCheck bool

	Conditions []*Expr // The filters that Condition follows from.
}

func (n *SearchScan) GetStructure() Structure {
	result := n.Rows.GetStructure()
	n.Condition.VisitComparisons(func(comparison *SearchCondition) {
		result.Expressions = append(result.Expressions, comparison.Operand)
	})
	return result
}

// Finish drops the columns that neither the consumer, which reads needed, nor a filter reads.
func (n *SearchScan) Finish(needed ColumnSet) {
	for _, scan := range []*Scan{n.Rows, n.ExactRows} {
		read := scan.Filter.CollectColumns()
		read.AddSet(needed)
		scan.KeepColumns(read)
	}
}

// SearchChoice runs Input, which reads Search, unless that has so many candidates that Fallback is faster.
type SearchChoice struct {
	Search          *SearchScan
	Input, Fallback Node
}

func (n *SearchChoice) GetStructure() Structure {
	return Structure{Inputs: []Node{n.Input, n.Fallback}}
}

// SearchCondition is a consequence of a table's filters that inverted indexes can evaluate.
type SearchCondition struct {
	// Index, if set, has the key Column, and the condition is "Column Operator Operand".
	Index    *catalog.Index
	Column   inverted.Column
	Operator string
	Operand  *Expr
	// IsAny makes it "Column Operator ANY (Operand)".
	IsAny bool
	// Otherwise the condition is the conjunction of Args, or their disjunction.
	Args          []*SearchCondition
	IsDisjunction bool
}

func (c *SearchCondition) VisitComparisons(visit func(*SearchCondition)) {
	if c.Index != nil {
		visit(c)
	}
	for _, arg := range c.Args {
		arg.VisitComparisons(visit)
	}
}
