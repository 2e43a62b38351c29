package concurrency

import (
	"cmp"
	"fmt"
	"reflect"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/cockroachdb/datadriven"
	"github.com/stretchr/testify/require"

	"github.com/baltra/baltradb/internal/admission"
	"github.com/baltra/baltradb/internal/keys"
	"github.com/baltra/baltradb/internal/kv"
	"github.com/baltra/baltradb/internal/kv/fields"
	"github.com/baltra/baltradb/internal/kv/message"
)

// This file converts between messages and the text of scripts. It uses reflection, so a new request type or field needs
// no change here.

// constants are the names that an integer field accepts. Several are joined by "+".
var constants = map[string]uint64{
	"resend": uint64(message.FlagResend), "skip-confirm": uint64(message.FlagSkipConfirm), "large": uint64(message.FlagLarge),
	"new": uint64(admission.StageNew), "next-statement": uint64(admission.StageNextStatement), "commit": uint64(admission.StageCommit),
	"operator": uint64(message.FlagOperator), "wait": uint64(kv.LockWait), "no-wait": uint64(kv.LockNoWait), "skip-locked": uint64(kv.LockSkipLocked),
}

// A key is its text in the first user index. No key of a script may be a prefix of another.
var scriptIndexPrefix = string(keys.AppendIndexID(nil, keys.FirstUserIndexID))

func parseKey(text string) []byte { return []byte(scriptIndexPrefix + text) }

func formatKey(key []byte) string { return strings.TrimPrefix(string(key), scriptIndexPrefix) }

// parseSpan parses "a" or "a-z".
func parseSpan(text string) keys.Span {
	if start, end, isSpan := strings.Cut(text, "-"); isSpan {
		return keys.Span{Start: parseKey(start), End: parseKey(end)}
	}
	return keys.Span{Start: parseKey(text)}
}

// parseMutation parses the write "a:value", the deletion "a:" or the bare key "a". A leading "!" requires the key to be
// absent, and "?" to exist. "+" states that its absence is implied. The index entry "i:@a" refers to the row with key a.
func parseMutation(text string) message.Mutation {
	condition := map[byte]message.Condition{'!': message.ConditionAbsent, '?': message.ConditionExists, '+': message.ConditionImpliedAbsent}[text[0]]
	key, value, isWrite := strings.Cut(strings.TrimLeft(text, "!?+"), ":")
	if rowKey, isEntry := strings.CutPrefix(value, "@"); isEntry {
		value = string(parseKey(rowKey))
	}
	return message.Mutation{Key: parseKey(key), Value: []byte(value), IsWrite: isWrite, Condition: condition}
}

// parseValue sets target from text. A commit ID is any name, such as that of the request that registered it. A cost is
// in request units. A read is "SPAN" or "SPAN/LIMIT", with a leading "@" for an index join, and a lock "MODE:SPAN". A check
// with a leading "?" has read only which keys exist. A struct is its leading fields joined by "/".
func (s *script) parseValue(target reflect.Value, text string) {
	var err error
	switch pointer := target.Addr().Interface().(type) {
	case *[]byte:
		*pointer = parseKey(text)
	case *keys.Span:
		*pointer = parseSpan(text)
	case *kv.Read:
		text, isJoin := strings.CutPrefix(text, "@")
		span, limit, _ := strings.Cut(text, "/")
		*pointer = kv.Read{Start: parseSpan(span).Start, End: parseSpan(span).End, Limit: int(s.parseInteger(cmp.Or(limit, "0"))), IndexJoin: isJoin}
	case *message.Check:
		span, isExistence := strings.CutPrefix(text, "?")
		*pointer = message.Check{Span: parseSpan(span)}
		if isExistence {
			pointer.Predicate = fields.ExistencePredicate
		}
	case *message.Lock:
		mode, span, _ := strings.Cut(text, ":")
		for *pointer = (message.Lock{Span: parseSpan(span)}); !matchesName(pointer.Mode.String(), mode); pointer.Mode++ {
			require.Less(s.t, pointer.Mode, message.ModeAdmission, "unknown lock mode %q", mode)
		}
	case *message.Mutation:
		*pointer = parseMutation(text)
	case *message.CommitID:
		s.commitIDs[text] = cmp.Or(s.commitIDs[text], message.CommitID{0, s.incrementCounter()})
		*pointer = s.commitIDs[text]
	case *kv.ForwardedCommitID:
		s.parseInto((*message.CommitID)(pointer), text)
	case *time.Duration:
		*pointer, err = time.ParseDuration(text)
	case *admission.Cost:
		*pointer = admission.Cost(s.parseInteger(text)) * admission.RequestUnit
	case *bool:
		*pointer, err = strconv.ParseBool(text)
	default:
		if target.Kind() != reflect.Struct {
			target.Set(reflect.ValueOf(s.parseInteger(text)).Convert(target.Type()))
			return
		}
		for index, part := range strings.Split(text, "/") {
			s.parseValue(target.Field(index), part)
		}
	}
	require.NoError(s.t, err)
}

func (s *script) parseInteger(text string) (sum int64) {
	for term := range strings.SplitSeq(text, "+") {
		value, err := strconv.ParseInt(term, 10, 64)
		constant, isConstant := constants[term]
		require.True(s.t, isConstant || err == nil, "%q is no integer and no constant", term)
		sum += value + int64(constant)
	}
	return sum
}

func (s *script) parseInto(pointer any, text string) {
	s.parseValue(reflect.ValueOf(pointer).Elem(), text)
}

// matchesName reports whether text, such as "is-staged", spells the Go identifier name.
func matchesName(name, text string) bool {
	return strings.EqualFold(name, strings.ReplaceAll(text, "-", ""))
}

func (s *script) makeBody(typeName string) message.Body {
	for requestType := range message.TypeCount {
		if body := message.NewBody(message.Type(requestType)); body != nil && matchesName(reflect.TypeOf(body).Elem().Name(), typeName) {
			return body
		}
	}
	s.t.Fatalf("unknown request type %q", typeName)
	return nil
}

// setField sets a field of the body, or else of the request. A path such as "header.budget" names a nested one.
func (s *script) setField(request *message.Request, argument datadriven.CmdArg) {
	field := findField(reflect.ValueOf(request.Body).Elem(), argument.Key)
	if !field.IsValid() {
		field = findField(reflect.ValueOf(request).Elem(), argument.Key)
	}
	if !field.IsValid() && request.Locker != nil {
		field = findField(reflect.ValueOf(request.Locker).Elem(), argument.Key)
	}
	require.True(s.t, field.IsValid(), "%T has no field %q", request.Body, argument.Key)
	switch {
	case len(argument.Vals) == 0:
		field.SetBool(true)
	case field.Kind() == reflect.Slice && field.Type() != reflect.TypeFor[[]byte]():
		field.Set(reflect.MakeSlice(field.Type(), len(argument.Vals), len(argument.Vals)))
		for index, text := range argument.Vals {
			s.parseValue(field.Index(index), text)
		}
	default:
		s.parseValue(field, argument.Vals[0])
	}
}

func findField(record reflect.Value, path string) reflect.Value {
	first, rest, isNested := strings.Cut(path, ".")
	field := record.FieldByNameFunc(func(name string) bool { return matchesName(name, first) })
	if isNested && field.IsValid() {
		return findField(field, rest)
	}
	return field
}

// formatResponse returns the status, the version, the results and the details that are set.
func formatResponse(response *message.Response) string {
	words := []string{strings.TrimPrefix(response.Status.Error(), "storage request failed: ")}
	if response.Status == message.StatusOK && response.Version != 0 {
		words = append(words, fmt.Sprintf("version=%d", response.Version))
	}
	for _, result := range response.Results {
		var pairs []string
		for _, pair := range result.Pairs {
			pairs = append(pairs, formatKey(pair.Key)+":"+string(pair.Value))
		}
		words = append(words, fmt.Sprint(pairs))
	}
	if response.Details != nil {
		for field, value := range reflect.ValueOf(*response.Details).Fields() {
			if !value.IsZero() && field.Name != "CommitID" {
				words = append(words, formatName(field.Name)+"="+formatValue(value.Interface()))
			}
		}
	}
	return strings.Join(words, " ")
}

// formatName turns "RetryDelay" into "retry-delay".
func formatName(name string) string {
	var text strings.Builder
	for index, letter := range name {
		if index > 0 && unicode.IsUpper(letter) && unicode.IsLower(rune(name[index-1])) {
			text.WriteByte('-')
		}
		text.WriteRune(unicode.ToLower(letter))
	}
	return text.String()
}

func formatValue(value any) string {
	switch value := value.(type) {
	case keys.Span:
		return strings.TrimSuffix(formatKey(value.Start)+"-"+formatKey(value.End), "-")
	case []kv.DatabaseInfo:
		usage := value[0].Usage
		return fmt.Sprintf("(ru=%.0f bytes=%d throttled=%d)", usage.Cost.ToRequestUnits(), usage.StorageBytes, usage.ThrottledRequestCount)
	default:
		return fmt.Sprint(value)
	}
}
