package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
)

// MaxPayloadSize is the size limit of one request, reply or message.
const MaxPayloadSize = 256 << 20

// Method selects a handler.
type Method uint8

// The methods. The package that registers a method's handler defines its payload.
const (
	MethodKV Method = iota + 1
	MethodRaft
	MethodGossip
	MethodLookupRoutes
	MethodPublishRoutes
	MethodNodeControl
	MethodRangeControl
	MethodConfirm
	MethodRelay
	MethodSessions
	MethodForward
	MethodHealth
)

// Lane separates traffic that must not queue behind other traffic.
type Lane uint8

// The lanes.
const (
	LaneRequest   Lane = iota // Tenants' requests.
	LaneRaft                  // Log replication.
	LaneHeartbeat             // Liveness and leadership confirmation.
	LaneControl               // Routing, placement and administration.
	LaneBulk                  // Snapshots.
)

type frameKind uint8

const (
	frameRequest frameKind = iota + 1
	frameReply
	frameFailure // A reply whose payload is an error message.
	frameMessage
	frameFragment // A part of one large frame. The first part starts with that frame's header.
	framePing
	framePong
)

const (
	headerSize = 14
	// fragmentSize bounds the time that a small frame waits behind a large one.
	fragmentSize = 32 << 10
)

// frameHeader precedes every payload: size (4 bytes), call ID (8), kind (1), method (1).
type frameHeader struct {
	size   int
	callID uint64
	kind   frameKind
	method Method
}

func appendFrame(buffer []byte, header frameHeader, parts ...[]byte) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(header.size))
	buffer = binary.LittleEndian.AppendUint64(buffer, header.callID)
	buffer = append(buffer, byte(header.kind), byte(header.method))
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

func decodeHeader(encoded []byte) (frameHeader, error) {
	header := frameHeader{
		size:   int(binary.LittleEndian.Uint32(encoded)),
		callID: binary.LittleEndian.Uint64(encoded[4:]),
		kind:   frameKind(encoded[12]),
		method: Method(encoded[13]),
	}
	return header, checkPayloadSize(header.size)
}

func checkPayloadSize(size int) error {
	if size > MaxPayloadSize {
		return fmt.Errorf("payload of %d bytes exceeds the limit of %d", size, MaxPayloadSize)
	}
	return nil
}

func sumSizes(parts [][]byte) int {
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	return size
}

var errMalformedFragment = errors.New("malformed fragment")

// reassembler joins the fragments of one large frame at a time.
type reassembler struct {
	header  frameHeader
	payload []byte
}

// addFragment returns the large frame's payload once it is complete, and otherwise nil.
func (r *reassembler) addFragment(fragment []byte) (payload []byte, err error) {
	if r.payload == nil {
		if len(fragment) < headerSize {
			return nil, io.ErrUnexpectedEOF
		}
		if r.header, err = decodeHeader(fragment); err != nil {
			return nil, err
		}
		r.payload, fragment = make([]byte, 0, r.header.size), fragment[headerSize:]
	}
	if len(r.payload)+len(fragment) > r.header.size {
		return nil, errMalformedFragment
	}
	if r.payload = append(r.payload, fragment...); len(r.payload) == r.header.size {
		payload, r.payload = r.payload, nil
	}
	return payload, nil
}
