package plan

type printer struct{}

func (p *printer) formatExpr(*Expr) string { panic("pending") }
