package transaction

import (
	"bytes"
	"io"
	"slices"

	"github.com/baltra/baltradb/internal/sql/exec"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// chunkOverhead is the memory of one of keptInput.chunks beyond its bytes.
const chunkOverhead = 32

// keptInput is what the first step of the retry scope has read from its client, so that a retry can read it again.
type keptInput struct {
	source io.Reader
	chunks [][]byte
	// size is their charge to the meter.
	size int
}

// ExpectInput precedes ReadInput. It fails a retry that would decode the kept input for other columns than the first execution.
func (c *ClientStream) ExpectInput(input exec.CopyInput) error {
	switch {
	case c.runner.RetainsPortals():
	case c.input == nil:
		c.inputFields = input.Fields
	case !slices.Equal(c.inputFields, input.Fields):
		return sqlstate.Errorf(sqlstate.SerializationFailure, `the columns of "%s" have changed during COPY`, input.Table.Name)
	}
	return nil
}

// ReadInput returns the client's input to the running statement. request, which is called at most once for all executions
// of the statement, appends the message that asks for it.
func (c *ClientStream) ReadInput(request func() io.Reader) (io.Reader, error) {
	r := c.runner
	if err := r.RecordEffect(EffectUnrepeatable); err != nil {
		return nil, err
	}
	scope, isFirstStep := &r.retryScope, !r.RetainsPortals()
	if isFirstStep && c.input != nil {
		return &inputReader{runner: r}, nil
	}
	// A block locks its keys instead, which for a large COPY would make the table's other writers wait.
	if !isFirstStep || r.transaction.state.isInBlock() || !scope.isWholeTransaction || !scope.isRetryable() {
		if r.storage.hasRead && r.canRestartWithLocks() {
			return nil, errNeedsLocks
		}
		return request(), c.sendOutput()
	}
	source := request()
	if err := r.Verifier.Check(); err != nil {
		return nil, err
	}
	c.input = &keptInput{source: source}
	return &inputReader{runner: r}, r.output.Send()
}

// discardInput follows the end of the retry scope.
func (c *ClientStream) discardInput() {
	if c.input != nil {
		c.runner.meter.Shrink(c.input.size)
		c.input = nil
	}
}

// keepInput forbids a retry if there is no memory for data. It first locks the reads so far, whose conflict can still be retried.
func (c *ClientStream) keepInput(data []byte) (err error) {
	r := c.runner
	input, size := c.input, len(data)+chunkOverhead
	isKept := r.retryScope.isRetryable() && r.record.reserveRetained(input.size, size)
	if !isKept && r.retryScope.isRetryable() && r.storage.hasRead {
		r.storage.LockReads()
		err = r.Verifier.Check()
		isKept = err != nil && r.meter.Grow(size) == nil
	}
	if isKept {
		input.chunks, input.size = append(input.chunks, bytes.Clone(data)), input.size+size
	} else {
		r.meter.Shrink(input.size)
		input.chunks, input.size = nil, 0
		r.retryScope.state.apply(eventForbidRetry)
	}
	return err
}

// inputReader reads ClientStream.input, and then continues with the client.
type inputReader struct {
	runner *Runner
	// unread is the rest of the chunk before nextIndex.
	unread    []byte
	nextIndex int
}

func (i *inputReader) Read(destination []byte) (size int, err error) {
	input := i.runner.Client.input
	if len(i.unread) == 0 && i.nextIndex < len(input.chunks) {
		i.unread = input.chunks[i.nextIndex]
		i.nextIndex++
	}
	if len(i.unread) > 0 {
		size = copy(destination, i.unread)
		i.unread = i.unread[size:]
		return size, nil
	}
	if size, err = input.source.Read(destination); size > 0 {
		if err := i.runner.Client.keepInput(destination[:size]); err != nil {
			return 0, err
		}
		i.nextIndex++
	}
	return size, err
}
