package placement

import (
	"time"

	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/storage/concurrency"
	"github.com/baltra/baltradb/internal/storage/headroom"
)

// hasNodeReportFlag is set in a payload's first byte, beside the disk level, if the fields of clusterconfig.NodeReportVersion follow.
const hasNodeReportFlag = 0x80

// heartbeatPayload is what a node's heartbeats tell its peers.
type heartbeatPayload struct {
	load   nodeLoad
	health healthReport
	disk   diskReport
	speed  speedReport
}

func (h heartbeatPayload) encode(hasNodeReport bool) []byte {
	encoded := append(make([]byte, 0, 64), byte(h.disk.level))
	if hasNodeReport {
		encoded[0] |= hasNodeReportFlag
		encoded = codec.AppendBool(codec.AppendInt(encoded, h.disk.headroomBytes), h.speed.isSlow)
		for _, delay := range h.speed.delays {
			encoded = codec.AppendUint(encoded, int(delay.Microseconds()))
		}
	}
	for _, field := range [...]int{
		h.load.ReplicaCount, h.load.LeaderCount, int(h.load.RUPerSecond), h.load.GroupReplicaCount, int(h.load.SizeBytes), int(h.load.GroupSizeBytes),
	} {
		encoded = codec.AppendUint(encoded, field)
	}
	encoded = codec.AppendBool(codec.AppendBool(encoded, h.health.IsSlow), h.health.IsCutOffFromBackup)
	for _, nodeID := range h.health.BrokenLinks {
		encoded = codec.AppendUint(encoded, nodeID)
	}
	return encoded
}

// readDiskLevel takes an encoded heartbeatPayload, which may be empty.
func readDiskLevel(encoded []byte) concurrency.DiskLevel {
	if len(encoded) == 0 {
		return concurrency.DiskAmple
	}
	return concurrency.DiskLevel(encoded[0] &^ hasNodeReportFlag)
}

func decodeHeartbeatPayload(encoded []byte) (heartbeatPayload, error) {
	payload := heartbeatPayload{disk: diskReport{level: readDiskLevel(encoded), headroomBytes: headroom.UnlimitedBytes}}
	decoder := codec.NewDecoder(encoded[min(1, len(encoded)):])
	if len(encoded) > 0 && encoded[0]&hasNodeReportFlag != 0 {
		payload.disk.headroomBytes, payload.speed.isSlow = decoder.ReadInt(), decoder.ReadBool()
		for index := range payload.speed.delays {
			payload.speed.delays[index] = time.Duration(decoder.ReadUint()) * time.Microsecond
		}
	}
	payload.load = nodeLoad{
		ReplicaCount: int(decoder.ReadUint()), LeaderCount: int(decoder.ReadUint()),
		RUPerSecond: float64(decoder.ReadUint()), GroupReplicaCount: int(decoder.ReadUint()),
		SizeBytes: int64(decoder.ReadUint()), GroupSizeBytes: int64(decoder.ReadUint()),
	}
	payload.health.IsSlow, payload.health.IsCutOffFromBackup = decoder.ReadBool(), decoder.ReadBool()
	for decoder.HasMore() && decoder.Err() == nil {
		payload.health.BrokenLinks = append(payload.health.BrokenLinks, kv.NodeID(decoder.ReadUint()))
	}
	return payload, decoder.Err()
}
