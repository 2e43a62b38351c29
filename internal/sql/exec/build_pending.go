package exec

import "github.com/baltra/baltradb/internal/sql/plan"

func (e *execution) buildMutation(plan.Node) operator { panic("pending") }
