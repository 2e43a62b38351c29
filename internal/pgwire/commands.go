package pgwire

import (
	"bytes"
	"errors"
	"io"

	"github.com/baltra/baltradb/internal/sql"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// The kinds of message that a client sends.
const (
	messageQuery        = 'Q'
	messageParse        = 'P'
	messageBind         = 'B'
	messageDescribe     = 'D'
	messageExecute      = 'E'
	messageClose        = 'C'
	messageFlush        = 'H'
	messageSync         = 'S'
	messageTerminate    = 'X'
	messageFunctionCall = 'F'
	messageCopyData     = 'd'
	messageCopyDone     = 'c'
	messageCopyFail     = 'f'
)

// handleMessage returns an error only if the connection must close.
func (c *connection) handleMessage(next message) error {
	c.session.PaceMessage(next.kind == messageQuery || next.kind == messageSync || next.kind == messageFlush)
	if c.isSkipping && next.kind != messageSync && next.kind != messageTerminate {
		return nil
	}
	var err error
	switch fields := (fieldReader{remaining: next.body}); next.kind {
	case messageQuery:
		return c.finishCycle(c.handleQuery(fields))
	case messageSync:
		c.isSkipping = false
		return c.finishCycle(c.session.Sync())
	case messageFunctionCall:
		return c.finishCycle(c.session.Fail(sqlstate.Unsupportedf("the function call message")))
	case messageFlush: // It is handled below, unless Sync will send the output.
	case messageTerminate:
		return io.EOF
	case messageCopyData, messageCopyDone, messageCopyFail: // The rest of a COPY that has failed.
	case messageParse:
		err = c.handleParse(fields)
	case messageBind:
		err = c.handleBind(fields)
	case messageDescribe:
		err = c.handleDescribe(fields)
	case messageExecute:
		err = c.handleExecute(fields, false)
	case messageClose:
		err = c.handleClose(fields)
	default:
		return newFatalError(sqlstate.ProtocolViolation, "invalid frontend message type %d", next.kind)
	}
	if err == nil {
		isRequested := next.kind == messageFlush && !c.input.isSyncNext()
		if !isRequested && !c.session.IsOutputFull() {
			return nil
		} else if err = c.session.PrepareFlush(isRequested); err == nil {
			return c.session.Flush()
		}
	}
	c.isSkipping = true
	if err := c.reportError(err); err != nil {
		return err
	}
	if following, ok := c.input.peekMessage(); ok && following.kind == messageSync {
		return nil
	}
	return c.session.Flush()
}

// reportError queues a session's error for the client, or returns it if it is fatal.
func (c *connection) reportError(err error) error {
	sqlError := sqlstate.Convert(err)
	if sqlError.Severity == sql.SeverityFatal {
		return sqlError
	}
	c.session.Output = appendError(c.session.Output, 'E', sqlError)
	return nil
}

// finishCycle reports err, if any, and that the server is ready.
func (c *connection) finishCycle(err error) error {
	if err != nil {
		if err := c.reportError(err); err != nil {
			return err
		}
	}
	if err := c.sendReady(); err != nil {
		return err
	}
	if c.server.isDraining.Load() && !c.session.IsInTransaction() {
		return errShutdown
	}
	return nil
}

func (c *connection) sendReady() error {
	if changes := c.session.TakeParameterChanges(); changes != nil {
		for name, value := range changes {
			output, start := beginMessage(c.session.Output, 'S')
			c.session.Output = endMessage(appendString(appendString(output, name), value), start)
		}
	}
	c.session.Output = append(c.session.Output, 'Z', 0, 0, 0, lengthSize+1, byte(c.session.GetStatus()))
	if c.input.isEmpty() {
		return c.session.FlushLast()
	}
	return c.session.Flush()
}

// acknowledge queues a message without a body, unless err is set.
func (c *connection) acknowledge(kind byte, err error) error {
	if err == nil {
		c.session.Output = appendEmptyMessage(c.session.Output, kind)
	}
	return err
}

func (c *connection) handleQuery(fields fieldReader) error {
	text := fields.readString()
	if err := fields.finish(); err != nil {
		return c.session.Fail(err)
	}
	return c.session.ExecuteQuery(text)
}

func (c *connection) handleParse(fields fieldReader) error {
	name, text := fields.readString(), fields.readString()
	oids := make([]types.OID, 0, 8)
	for range fields.readCount(4) {
		oids = append(oids, fields.readUnsigned(4))
	}
	if err := fields.finish(); err != nil {
		return c.session.Fail(err)
	}
	if err := c.acknowledge('1', c.session.Prepare(name, text, oids)); err != nil {
		return err
	}
	following, ok := c.input.peekMessage()
	if !ok || following.kind != messageDescribe {
		return nil
	}
	peeked := fieldReader{remaining: following.body}
	if describedName, isPortal, err := peeked.readTarget(); err != nil || isPortal || describedName != name {
		return nil
	}
	// A driver takes Parse and Describe as one request, and may reuse the name if that fails. Only Describe reaches
	// storage, so its error undoes the Parse.
	c.input.takeMessage()
	err := c.describeStatement(name)
	// ParseComplete is already gone if the error belongs to an earlier statement.
	if output, isParsed := bytes.CutSuffix(c.session.Output, appendEmptyMessage(nil, '1')); err != nil && isParsed {
		c.session.ClosePrepared(name)
		c.session.Output = output
	}
	return err
}

func (c *connection) handleBind(fields fieldReader) error {
	// The arguments outlive the input buffer's content.
	fields.remaining = bytes.Clone(fields.remaining)
	portalName, statementName := fields.readString(), fields.readString()
	argumentFormats := fields.readFormats()
	arguments := make([]sql.Argument, fields.readCount(lengthSize))
	if len(argumentFormats) > 1 && len(argumentFormats) != len(arguments) {
		return c.session.Fail(sqlstate.Errorf(sqlstate.ProtocolViolation,
			"bind message has %d parameter formats but %d parameters", len(argumentFormats), len(arguments)))
	}
	for index := range arguments {
		length := int32(fields.readUnsigned(lengthSize))
		arguments[index].IsNull = length == -1
		if length != -1 {
			arguments[index].Value = viewAsString(fields.readBytes(int(length)))
			arguments[index].Format = argumentFormats.Get(index)
		}
	}
	resultFormats := fields.readFormats()
	if err := fields.finish(); err != nil {
		return c.session.Fail(err)
	}
	return c.acknowledge('2', c.session.Bind(portalName, statementName, arguments, resultFormats))
}

// readFormats packs a list of format codes into the first half of its own bytes.
func (r *fieldReader) readFormats() sql.Formats {
	count := r.readCount(2)
	codes := r.readBytes(2 * count)
	for index := range count {
		r.hasFailed = r.hasFailed || codes[2*index] != 0 || sql.Format(codes[2*index+1]) > sql.FormatBinary
		codes[index] = codes[2*index+1]
	}
	return sql.Formats(viewAsString(codes[:count]))
}

// readTarget decodes the body of Describe or Close.
func (r *fieldReader) readTarget() (name string, isPortal bool, err error) {
	kind, name := r.readUnsigned(1), r.readString()
	r.hasFailed = r.hasFailed || kind != 'P' && kind != 'S'
	return name, kind == 'P', r.finish()
}

func (c *connection) handleDescribe(fields fieldReader) error {
	name, isPortal, err := fields.readTarget()
	if err != nil {
		return c.session.Fail(err)
	}
	if !isPortal {
		return c.describeStatement(name)
	}
	// The execution verifies the catalog anyway, so describing with it saves a round trip to storage.
	if following, ok := c.input.peekMessage(); ok && following.kind == messageExecute {
		if peeked := (fieldReader{remaining: following.body}); peeked.readString() == name {
			c.input.takeMessage()
			return c.handleExecute(fieldReader{remaining: following.body}, true)
		}
	}
	result, err := c.session.DescribePortal(name)
	if err == nil {
		c.session.Output = c.AppendDescription(c.session.Output, &result)
	}
	return err
}

func (c *connection) describeStatement(name string) error {
	parameterTypes, result, err := c.session.DescribePrepared(name)
	if err != nil {
		return err
	}
	output, start := beginMessage(c.session.Output, 't')
	output = appendInt16(output, len(parameterTypes))
	for _, parameterType := range parameterTypes {
		output = appendInt32(output, int32(parameterType.GetWireOID()))
	}
	c.session.Output = c.AppendDescription(endMessage(output, start), &result)
	return nil
}

func (c *connection) handleExecute(fields fieldReader, describe bool) error {
	name, maxRowCount := fields.readString(), int32(fields.readUnsigned(4))
	if err := fields.finish(); err != nil {
		return c.session.Fail(err)
	}
	following, _ := c.input.peekMessage()
	isLast := c.input.isSyncNext()
	err := c.session.Execute(name, sql.ExecuteOptions{
		MaxRowCount: max(0, int(maxRowCount)), Describe: describe, IsLast: isLast, IsFlushed: !isLast && following.kind == messageFlush,
	})
	// PostgreSQL raises this error in Bind, and postgres.js prepares again only if it has not seen BindComplete.
	if errors.Is(err, sql.ErrStaleStatement) {
		c.session.Output = bytes.TrimSuffix(c.session.Output, appendEmptyMessage(nil, '2'))
	}
	return err
}

func (c *connection) handleClose(fields fieldReader) error {
	name, isPortal, err := fields.readTarget()
	switch {
	case err != nil:
		return c.session.Fail(err)
	case isPortal:
		err = c.session.ClosePortal(name)
	default:
		c.session.ClosePrepared(name)
	}
	return c.acknowledge('3', err)
}
