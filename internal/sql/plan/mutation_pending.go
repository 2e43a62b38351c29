package plan

import pg "github.com/pganalyze/pg_query_go/v6"

func (b *binder) bindMutation(*scope, *pg.Node) *Query { panic("pending") }
