package command

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/sql/catalog"
	"github.com/baltra/baltradb/internal/sql/compiler"
	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sql/hotrow"
	"github.com/baltra/baltradb/internal/sql/output"
	"github.com/baltra/baltradb/internal/sql/plan"
	"github.com/baltra/baltradb/internal/sql/portal"
	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/transaction"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The result of a forwarded statement is its row count, its values of currval, and then records that start with one of
// these bytes. Values have their stored encoding, so they do not depend on the client's protocol or settings.
const (
	rowRecord    = 'R'
	noticeRecord = 'N'
)

// maxForwardedSize bounds the text, parameters and settings of a forwarded statement.
const maxForwardedSize = 32 << 10

// isDecodable reports whether the stored encoding suffices to restore a value of the given type.
func isDecodable(candidate *types.Type) bool {
	return candidate.Family != types.FamilyRecord && (candidate.Element == nil || isDecodable(candidate.Element))
}

// makeRequest returns nil unless another node can execute the statement of a started portal.
func (e *Executor) makeRequest(p *portal.Portal, row kv.Read) *hotrow.Request {
	compiled := p.Compiled
	// The other node derives the role from the settings, as in a session of the database's owner.
	if e.database.IsOperator || e.Runner.Session.GetSessionRole() != catalog.UserRoleOID ||
		p.Statement.Command == "" || p.Prepared != nil && p.Prepared.Location != e.environment.Location ||
		len(p.Statement.Query.Statements) > 1 ||
		slices.ContainsFunc(compiled.Columns, func(column plan.Column) bool { return !isDecodable(column.Type) }) ||
		slices.ContainsFunc(compiled.ParameterTypes, func(parameter *types.Type) bool { return !isDecodable(parameter) }) {
		return nil
	}
	parameters, err := p.DecodeArguments(&e.environment.Settings, compiled.ParameterTypes)
	request := &hotrow.Request{
		Database: e.database.Name, Incarnation: e.database.Incarnation, SchemaVersion: e.Runner.Session.GetSchemaVersion(), Row: row,
		Text: p.Statement.Query.Text, Signature: string(p.Signature), Settings: e.Runner.Session.GetSettings().Encode(),
		ClientAddress: e.connection.GetClientAddress(), ProcessID: e.connection.GetBackendPID(),
		TransactionTime: e.environment.TransactionTime, StatementTime: e.environment.StatementTime, LiteralTime: e.environment.TransactionTime,
	}
	if p.Prepared != nil {
		request.LiteralTime = p.Prepared.LiteralTime
	}
	for _, parameter := range parameters {
		request.Parameters = types.AppendValue(request.Parameters, parameter)
	}
	if err != nil || len(request.Text)+len(request.Parameters)+len(request.Settings) > maxForwardedSize {
		return nil
	}
	return request
}

// forwardStatement has the owner of row execute and commit the statement of a started portal, and writes its rows. It
// returns hotrow.ErrNotForwarded, without any effect, if this node must do that.
func (e *Executor) forwardStatement(ctx context.Context, p *portal.Portal, options portal.Options, row kv.Read) error {
	owner := e.hotRows.FindOwner(row.Start, nil)
	if owner == "" {
		return hotrow.ErrNotForwarded
	}
	request := e.makeRequest(p, row)
	if request == nil {
		return hotrow.ErrNotForwarded
	} else if err := e.prepareResult(p); err != nil {
		return err
	}
	e.Runner.Autocommit.RewindStatement()
	meter := e.environment.Meter
	meter.Pause()
	var result []byte
	var outcome hotrow.Outcome
	e.Runner.Autocommit.RunCommit(func() { result, outcome = e.hotRows.Forward(ctx, owner, request) })
	meter.Resume()
	meter.RecordStorageCost(outcome.Cost)
	if outcome.Err != nil {
		return outcome.Err
	}
	e.Runner.Autocommit.MarkCommitted()
	return e.writeForwardedResult(p, options, result)
}

// writeForwardedResult follows the commit.
func (e *Executor) writeForwardedResult(p *portal.Portal, options portal.Options, result []byte) (err error) {
	decoder := codec.NewDecoder(result)
	p.RowCount, p.IsExhausted = decoder.ReadInt(), true
	e.Runner.ChangeSequences().ReadChanges(&decoder)
	row, isDescribed := make([]types.Datum, len(p.Result.Columns)), false
	for decoder.HasMore() && decoder.Err() == nil && err == nil {
		kind, data := decoder.ReadUint(), decoder.ReadBytes()
		if kind == noticeRecord {
			notice := new(sqlstate.Error)
			err = json.Unmarshal(data, notice)
			e.output.AppendNotice(notice)
			continue
		} else if !isDescribed {
			isDescribed = true
			e.describeResult(p, options)
		}
		for index := 0; index < len(row) && err == nil; index++ {
			row[index], data, err = p.Result.Columns[index].Type.DecodeValue(data)
		}
		*e.output.Data = e.output.Client.AppendRow(*e.output.Data, &p.Result, row)
	}
	if !isDescribed {
		e.describeResult(p, options)
	}
	return cmp.Or(err, decoder.Err())
}

// ForwardingClient is the client of a session that executes a forwarded statement.
type ForwardingClient struct{ values []byte }

// AppendDescription implements output.Client.
func (*ForwardingClient) AppendDescription(data []byte, _ *output.Result) []byte { return data }

// AppendCompletion implements output.Client.
func (*ForwardingClient) AppendCompletion(data []byte, _ *output.Result, _ []byte) []byte {
	return data
}

// Send implements output.Client. Such a session sends nothing by itself.
func (*ForwardingClient) Send([]byte) error { return transaction.ErrNotBatched }

// AppendRow implements output.Client.
func (c *ForwardingClient) AppendRow(data []byte, _ *output.Result, row []types.Datum) []byte {
	c.values = c.values[:0]
	for _, value := range row {
		c.values = types.AppendValue(c.values, value)
	}
	return codec.AppendBytes(append(data, rowRecord), c.values)
}

// AppendNotice implements output.Client.
func (*ForwardingClient) AppendNotice(data []byte, notice *sqlstate.Error) []byte {
	encoded, _ := json.Marshal(notice) // It has only strings and numbers.
	return codec.AppendBytes(append(data, noticeRecord), encoded)
}

// Reopen gives the closed session of a forwarded statement to another client, whose settings are values.
func (e *Executor) Reopen(values *settings.Values) {
	e.resetSettings = values
	e.Runner.Reopen(uint64(e.connection.GetBackendPID()), values)
}

// ExecuteForwarded runs another node's statement in a batch, in a new or reopened session with a ForwardingClient.
func (e *Executor) ExecuteForwarded(request *hotrow.Request) (result []byte, outcome hotrow.Outcome) {
	e.Runner.ChangeSequences().MissingValueError = transaction.ErrNotBatched
	var p portal.Portal
	var compiled *exec.Statement
	var parameters []types.Datum
	err := e.Runner.Run(func() (err error) {
		compiled, parameters, err = e.planForwarded(&p, request)
		return err
	})
	switch {
	case e.Runner.Session.GetSchemaVersion() != request.SchemaVersion:
		return nil, hotrow.Outcome{Err: kv.ErrSchemaChanged}
	case err != nil:
		return nil, hotrow.Outcome{Err: hotrow.ErrNotForwarded}
	}
	e.environment.TransactionTime, e.environment.StatementTime = request.TransactionTime, request.StatementTime
	e.environment.TransactionID = 0
	e.environment.Meter.Pause()
	defer e.environment.Meter.Resume()
	outcome = e.hotRows.RunForwarded(request.ID, hotrow.Statement{
		Runner: e.Runner, Row: request.Row, SessionID: uint64(request.ProcessID),
		Execute: func() (bool, error) {
			return e.executeInBatch(&p, portal.Options{}, func() error {
				err := e.startQuery(&p, p.Statement.Command, compiled, parameters)
				if err == nil {
					p.Cursor.SetLiteralTime(request.LiteralTime)
				}
				return err
			})
		},
		Delegate: func() kv.ForwardedCommit {
			result = append(e.Runner.ChangeSequences().AppendChanges(codec.AppendInt(result[:0], p.RowCount)), *e.output.Data...)
			if len(result) > kv.MaxForwardedCommitReplySize {
				return kv.ForwardedCommit{ID: request.ID}
			}
			return kv.ForwardedCommit{ID: request.ID, Reply: result}
		},
	})
	if outcome.Err != nil && e.output.HasNotices() && transaction.IsDataError(outcome.Err) {
		outcome.Err = transaction.ErrNotBatched // A reply has notices or an error, and not both.
	}
	return result, outcome
}

func (e *Executor) planForwarded(p *portal.Portal, request *hotrow.Request) (*exec.Statement, []types.Datum, error) {
	parsed, err := e.Compiler.Parse(request.Text)
	if err != nil {
		return nil, nil, err
	}
	p.Statement = &parsed.Statements[0]
	compiled, err := e.planQuery(p, p.Statement, p.Statement.Node, compiler.Signature(request.Signature))
	if err != nil {
		return nil, nil, err
	}
	parameters, data := make([]types.Datum, len(compiled.ParameterTypes)), request.Parameters
	for index := 0; index < len(parameters) && err == nil; index++ {
		parameters[index], data, err = compiled.ParameterTypes[index].DecodeValue(data)
	}
	return compiled, parameters, err
}
