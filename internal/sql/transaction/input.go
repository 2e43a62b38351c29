package transaction

import (
	"io"
	"os"
)

// The input of an autocommit COPY is kept in memory up to maxInlineInputSize, and in a temporary file up to maxKeptInputSize.
const maxInlineInputSize, maxKeptInputSize = 64 << 10, 256 << 20

// keptInput is what the first step of the unit has read from its client, so that a retry can read it again.
type keptInput struct {
	source io.Reader
	inline []byte
	// file is nil until it holds the fileSize bytes that follow inline.
	file     *os.File
	fileSize int
}

// ReadInput returns the client's input to the running statement. request, which is called at most once for all executions
// of the statement, appends the message that asks for it.
func (r *Runner) ReadInput(request func() io.Reader) (io.Reader, error) {
	u, isFirstStep := &r.unit, !r.RetainsPortals()
	if isFirstStep && r.input != nil {
		return &inputReader{runner: r}, nil
	}
	source := request()
	// A block locks its keys instead, which for a large COPY would make the table's other writers wait.
	if !isFirstStep || r.transaction.isBlock || !u.isWholeTransaction || u.isFinal {
		return source, r.Stream()
	}
	if err := r.Check(); err != nil {
		return nil, err
	}
	r.input = &keptInput{source: source}
	return &inputReader{runner: r}, r.output.Send()
}

// discardInput follows the end of the unit.
func (r *Runner) discardInput() {
	if r.input != nil && r.input.file != nil {
		_ = r.input.file.Close()
	}
	r.input = nil
}

// keep reports whether data has been appended.
func (k *keptInput) keep(data []byte) bool {
	if k.file == nil && len(k.inline)+len(data) <= maxInlineInputSize {
		k.inline = append(k.inline, data...)
		return true
	}
	if k.file == nil {
		file, err := os.CreateTemp("", "baltradb-copy-")
		if err != nil {
			return false
		}
		k.file = file
		_ = os.Remove(file.Name())
	}
	size, err := k.file.Write(data)
	k.fileSize += size
	return err == nil && k.fileSize <= maxKeptInputSize
}

// inputReader reads Runner.input, and then continues with the client.
type inputReader struct {
	runner   *Runner
	position int
}

func (i *inputReader) Read(destination []byte) (size int, err error) {
	r, input := i.runner, i.runner.input
	switch offset := i.position - len(input.inline); {
	case offset < 0:
		size = copy(destination, input.inline[i.position:])
	case offset < input.fileSize:
		size, err = input.file.ReadAt(destination[:min(len(destination), input.fileSize-offset)], int64(offset))
	default:
		size, err = input.source.Read(destination)
		if !r.unit.isFinal && !input.keep(destination[:size]) {
			r.unit.isFinal = true
		}
	}
	i.position += size
	return size, err
}
