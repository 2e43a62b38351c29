package binder

import (
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/collation"
)

// checkStorable passes e to Options.CheckVersion7 if a node of cluster version 6 could not bind it.
func (b *Binder) checkStorable(e *plan.Expr) {
	switch check := b.Options.CheckVersion7; {
	case check == nil:
	case e.Kind == plan.ExprCollate && collation.Lookup(e.Name).IsLinguistic():
		b.check(check("collation " + e.Name))
	case e.Type.Is(types.CString):
		b.check(check("type cstring"))
	case e.Call != nil && e.Call.Function.NeedsVersion7:
		b.check(check("function " + e.Call.Function.Name))
	}
}
