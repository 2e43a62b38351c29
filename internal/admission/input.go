package admission

import (
	"io"
	"time"
)

// inputByteTime is the kernel's time for one received byte, with the page faults of its buffer.
const inputByteTime = time.Nanosecond

// PaceInput follows the receipt of size bytes of a large message, while the meter is paused or stopped. It charges for them, and
// passes through a slot, so that all large messages together advance by one read per slot at a time.
func (m *Meter) PaceInput(size int) {
	usedTime := time.Duration(size) * inputByteTime
	m.Charge(Cost(usedTime))
	m.detachCoroutine()
	m.scheduler.acquire(m.share, m.grant)
	m.waitForGrant()
	m.scheduler.release(m.share, usedTime)
}

// PacedReadSize takes the kernel less than a time slice.
const PacedReadSize = 128 << 10

// NewPacedReader returns a reader that calls pace after every PacedReadSize bytes. The reads from a fast sender never block, and
// would otherwise keep a processor.
func NewPacedReader(source io.Reader, pace func(size int)) io.Reader {
	return &pacedReader{source: source, pace: pace}
}

type pacedReader struct {
	source      io.Reader
	pace        func(size int)
	unpacedSize int
}

func (r *pacedReader) Read(destination []byte) (int, error) {
	if r.unpacedSize == PacedReadSize {
		r.pace(PacedReadSize)
		r.unpacedSize = 0
	}
	count, err := r.source.Read(destination[:min(len(destination), PacedReadSize-r.unpacedSize)])
	r.unpacedSize += count
	return count, err
}
