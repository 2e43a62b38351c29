package output

import (
	"sync"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/sqlstate"
)

const (
	// StreamingThreshold is the buffered output at which a result starts to stream, and can no longer be retried.
	StreamingThreshold = 64 << 10
	// maxPooledSize keeps the buffer of a large result out of the pool.
	maxPooledSize = 4 * StreamingThreshold
	// maxRetainedNoticeCount bounds the notices that outlive the failure of their action.
	maxRetainedNoticeCount = 1000
)

// pool keeps idle sessions from holding buffers.
var pool = sync.Pool{New: func() any { return new([]byte) }}

// Buffer manages the output that a client has not been sent yet. An action is the handling of one client message.
type Buffer struct {
	Client Client
	// Data points to the unsent bytes, to which the protocol layer also appends.
	Data    *[]byte
	account *admission.MemoryAccount
	meter   *admission.Meter
	// pooled is the holder in which the bytes return to pool.
	pooled *[]byte
	// chargedSize is the part of the buffer that account holds.
	chargedSize int
	// actionStart is the offset at which the running action's output starts, or 0 once some of it was sent.
	actionStart int
	// notices are the running action's unsent notices, which outlive its failure.
	notices []*sqlstate.Error
	// sendError is the first failure of Client.Send.
	sendError  error
	clientWait *ClientWait
}

// MakeBuffer returns a buffer over data that charges large results to account.
func MakeBuffer(client Client, data *[]byte, account *admission.MemoryAccount, meter *admission.Meter, clientWait *ClientWait) Buffer {
	return Buffer{Client: client, Data: data, account: account, meter: meter, clientWait: clientWait}
}

// Acquire takes memory from the pool.
func (b *Buffer) Acquire() {
	if b.pooled == nil {
		b.pooled = pool.Get().(*[]byte)
		*b.Data = append((*b.pooled)[:0], *b.Data...)
	}
}

// Release returns the memory of an empty buffer to the pool.
func (b *Buffer) Release() {
	if b.pooled == nil || b.GetSize() > 0 {
		return
	}
	if cap(*b.Data) <= maxPooledSize {
		*b.pooled = *b.Data
		pool.Put(b.pooled)
	}
	*b.Data, b.pooled = nil, nil
}

// GetSize returns the number of unsent bytes.
func (b *Buffer) GetSize() int { return len(*b.Data) }

// IsFull reports whether the output should be sent before more is added.
func (b *Buffer) IsFull() bool { return b.GetSize() >= StreamingThreshold }

// Send blocks, unmetered, until the client has been sent everything.
func (b *Buffer) Send() error {
	if b.GetSize() > 0 && b.sendError == nil {
		if size := cap(*b.Data) - b.chargedSize; size > 0 && b.IsFull() {
			// Each of a database's connections can block here.
			b.account.ReserveAllocated(int64(size))
			b.chargedSize += size
		}
		b.meter.PauseForNetwork()
		b.clientWait.Start()
		if err := b.Client.Send(*b.Data); err != nil {
			b.sendError = &sqlstate.Error{
				Severity: SeverityFatal, Code: sqlstate.ConnectionFailure, Message: "could not send data to client: " + err.Error(),
			}
		}
		b.clientWait.End()
		b.meter.ResumeAfterOutput()
	}
	b.Replace((*b.Data)[:0])
	b.ReleaseCharge()
	return b.sendError
}

// NeedsCharge reports whether the buffer has outgrown its charge, and must be sent or charged.
func (b *Buffer) NeedsCharge() bool { return b.GetSize() >= b.chargedSize+StreamingThreshold }

// Charge reserves the buffer's capacity in the tenant's memory account.
func (b *Buffer) Charge() error {
	if err := b.account.Reserve(int64(cap(*b.Data) - b.chargedSize)); err != nil {
		return err
	}
	b.chargedSize = cap(*b.Data)
	return nil
}

// ReleaseCharge undoes Charge.
func (b *Buffer) ReleaseCharge() {
	if b.chargedSize > 0 {
		b.account.Release(int64(b.chargedSize))
		b.chargedSize = 0
	}
}

// StartAction marks the start of an action's output.
func (b *Buffer) StartAction() { b.actionStart, b.notices = b.GetSize(), nil }

// GetActionStart returns the offset of the running action's output.
func (b *Buffer) GetActionStart() int { return b.actionStart }

// Replace makes data the unsent output, and starts an action after it.
func (b *Buffer) Replace(data []byte) {
	*b.Data = data
	b.StartAction()
}

// AppendNotice queues a notice.
func (b *Buffer) AppendNotice(notice *sqlstate.Error) {
	*b.Data = b.Client.AppendNotice(*b.Data, notice)
	if len(b.notices) < maxRetainedNoticeCount {
		b.notices = append(b.notices, notice)
	}
}

// HasNotices reports whether the running action has unsent notices.
func (b *Buffer) HasNotices() bool { return len(b.notices) > 0 }

// DiscardNotices keeps the running action's notices from outliving its failure.
func (b *Buffer) DiscardNotices() { b.notices = nil }

// DiscardAction removes the unsent output of a failed action, except for its notices.
func (b *Buffer) DiscardAction() {
	*b.Data = (*b.Data)[:b.actionStart]
	for _, notice := range b.notices {
		*b.Data = b.Client.AppendNotice(*b.Data, notice)
	}
	b.notices = nil
}
