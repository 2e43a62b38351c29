package message

import (
	"github.com/baltra/baltradb/internal/codec"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
)

// TaskKind selects what a task does with its spans.
type TaskKind uint8

// The task kinds.
const (
	// TaskResolve resolves the intents of a two-phase commit. With a version, it is the record of the decision.
	TaskResolve TaskKind = iota
	// TaskMeasure takes dropped spans off the database's usage, and then becomes a TaskReclaim.
	TaskMeasure
	// TaskReclaim deletes dropped spans, once no snapshot may need them.
	TaskReclaim
	// TaskLoad aborts a load once its lease has expired. Its CommitID is zero.
	TaskLoad
	// TaskUncheckedMeasure and TaskUncheckedReclaim are the drops that storage formats 1 and 2 have stored. Their spans count
	// as live until a kv.DropFilter has checked them.
	TaskUncheckedMeasure
	TaskUncheckedReclaim
)

// Task is durable work that the home leader finishes in the background, so that idle databases need no sweep.
type Task struct {
	Kind        TaskKind
	Incarnation kv.Version
	CommitID    CommitID
	Version     kv.Version
	Spans       []keys.Span
	// IsOperator is set if the task stems from a request with FlagOperator.
	IsOperator bool
}

// MakeKey returns the task's key under the database prefix. It is the same before and after measuring.
func (t *Task) MakeKey() []byte {
	return AppendCommitID(codec.AppendBool(nil, t.Kind == TaskResolve), t.CommitID)
}

// IsWholeIncarnation reports whether t concerns an incarnation that no header names: a staged, replaced or deleted one.
func (t *Task) IsWholeIncarnation() bool {
	return t.Kind == TaskLoad || t.Kind == TaskReclaim && t.Spans[0].ContainsSpan(keys.RelativeSpan)
}

// PrecedesReclaim reports whether t can become a TaskReclaim.
func (t *Task) PrecedesReclaim() bool {
	return t.Kind == TaskMeasure || t.Kind == TaskUncheckedMeasure || t.Kind == TaskUncheckedReclaim
}

func (t *Task) isDrop() bool {
	return (t.Kind == TaskMeasure || t.Kind == TaskReclaim) && len(t.Spans) > 0 && !t.IsWholeIncarnation()
}

// Encode returns the encoding of t.
func (t *Task) Encode() []byte {
	buffer := codec.AppendUint(codec.AppendUint(nil, t.Kind), t.Incarnation)
	buffer = codec.AppendBool(appendList(codec.AppendUint(AppendCommitID(buffer, t.CommitID), t.Version), t.Spans, appendSpan), t.IsOperator)
	if t.isDrop() {
		// This byte distinguishes storage format 3.
		return codec.AppendBool(buffer, true)
	}
	return buffer
}

// DecodeTask decodes a task, which aliases data.
func DecodeTask(data []byte) (Task, error) {
	decoder := codec.NewDecoder(data)
	task := Task{
		Kind: TaskKind(decoder.ReadUint()), Incarnation: kv.Version(decoder.ReadUint()),
		CommitID: ReadCommitID(&decoder), Version: kv.Version(decoder.ReadUint()), Spans: readSpans(&decoder),
	}
	// Storage format 1 ends here.
	task.IsOperator = decoder.HasMore() && decoder.ReadBool()
	switch isChecked := decoder.HasMore() && decoder.ReadBool(); {
	case isChecked || !task.isDrop():
	case task.Kind == TaskMeasure:
		task.Kind = TaskUncheckedMeasure
	default:
		task.Kind = TaskUncheckedReclaim
	}
	return task, decoder.Err()
}

// Measure returns the size of a first chunk of the sorted Spans.
type Measure struct {
	Spans []keys.Span
}

// GetType implements Body.
func (*Measure) GetType() Type { return TypeMeasure }

func (b *Measure) codeFields(c *coder) { codeSpans(c, 1, &b.Spans) }

// Reclaim deletes a first chunk of the sorted Spans, which were dropped at DroppedAt.
type Reclaim struct {
	Spans     []keys.Span
	DroppedAt kv.Version
}

// GetType implements Body.
func (*Reclaim) GetType() Type { return TypeReclaim }

func (b *Reclaim) codeFields(c *coder) {
	codeSpans(c, 1, &b.Spans)
	codeInteger(c, 2, &b.DroppedAt)
}

// UpdateTask replaces the task Key by Task, or deletes it if Task is empty, and applies SizeDelta if it changed.
type UpdateTask struct {
	Key       []byte
	Task      []byte
	SizeDelta int64
}

// GetType implements Body.
func (*UpdateTask) GetType() Type { return TypeUpdateTask }

func (b *UpdateTask) codeFields(c *coder) {
	codeBytes(c, 1, &b.Key)
	codeBytes(c, 2, &b.Task)
	codeInteger(c, 3, &b.SizeDelta)
}
