package builtins

import (
	"fmt"
	"math"
	"net/netip"
	"runtime"
	"time"

	"github.com/baltra/baltradb/internal/sql/settings"
	"github.com/baltra/baltradb/internal/sql/types"
	"github.com/baltra/baltradb/internal/sql/types/datetime"
	"github.com/baltra/baltradb/internal/sqlstate"
)

// utf8EncodingID is PostgreSQL's number for the only supported encoding.
const utf8EncodingID = 6

// describeClientAddress implements a function of the client's address, which is NULL unless the connection is TCP.
func describeClientAddress(describe func(netip.AddrPort) datum) Implementation {
	return adaptScalar(func(ctx *Context, _ []datum) (datum, error) {
		if client, err := netip.ParseAddrPort(ctx.Session.GetClientAddress()); err == nil {
			return describe(client), nil
		}
		return types.Null, nil
	})
}

// MakeClientAddress returns the inet value of a client's host.
func MakeClientAddress(client netip.AddrPort) types.Datum {
	address := client.Addr().WithZone("")
	return types.NewNetwork(netip.PrefixFrom(address, address.BitLen()))
}

func registerSession(r *registry) {
	r.add("version() text stable", adaptNullary(func(ctx *Context) (string, error) {
		version, _ := ctx.Session.GetSetting("server_version")
		return fmt.Sprintf("PostgreSQL %s on %s-%s, compiled by %s, 64-bit", version, runtime.GOARCH, runtime.GOOS,
			runtime.Version()), nil
	}))
	r.add("current_database() name stable", adaptNullary(func(ctx *Context) (string, error) { return ctx.Session.GetDatabaseName(), nil }))
	r.add("current_user() name stable", adaptNullary(func(ctx *Context) (string, error) { return ctx.Session.GetUserName(), nil }))
	r.add("session_user getpgusername() name stable", adaptNullary(func(ctx *Context) (string, error) {
		name, _ := ctx.Session.GetSetting(settings.SessionAuthorization)
		return name, nil
	}))
	r.add("pg_backend_pid() int4 stable", adaptNullary(func(ctx *Context) (int, error) { return int(ctx.Session.GetBackendPID()), nil }))
	r.add("inet_client_addr() inet stable", describeClientAddress(MakeClientAddress))
	r.add("inet_client_port() int4 stable", describeClientAddress(func(client netip.AddrPort) datum { return types.NewInt(int64(client.Port())) }))
	r.add("current_setting(text, bool = false) text stable", adaptBinary(getSetting))
	r.add("set_config(text, text, bool) text volatile nullable", adaptScalar(setSetting))
	r.add("pg_is_in_recovery() bool volatile", adaptConstant(types.NewBool(false)))
	r.add("pg_client_encoding getdatabaseencoding() name stable", adaptConstant(types.NewText("UTF8")))
	r.add("pg_encoding_to_char(int4) name stable", adaptPureUnary(func(id int) string {
		return map[int]string{0: "SQL_ASCII", utf8EncodingID: "UTF8"}[id]
	}))
	r.addGeneric("pg_typeof(any) regtype stable nullable", func(call *Call) Implementation {
		return adaptConstant(types.NewInt(int64(call.writtenTypes[0].GetCatalogOID())))
	})
	r.add("pg_sleep(float8) void volatile", adaptUnary(sleep))
	r.add("pg_sleep_for(interval) void volatile", adaptUnary(func(ctx *Context, span interval) (datum, error) {
		end, err := addInSessionZone(ctx, datetime.FromTime(time.Now()), span)
		if err != nil {
			return types.Null, err
		}
		return sleepUntil(ctx, end)
	}))
	r.add("pg_sleep_until(timestamptz) void volatile", adaptUnary(sleepUntil))
	registerSequences(r)
	registerAdvisoryLocks(r)
}

func sleep(ctx *Context, seconds float64) (datum, error) {
	if seconds <= 0 || math.IsNaN(seconds) {
		return types.VoidValue, nil
	}
	return types.VoidValue, ctx.Session.Sleep(time.Duration(min(seconds, math.MaxInt32) * float64(time.Second)))
}

func sleepUntil(ctx *Context, end int64) (datum, error) {
	return sleep(ctx, (float64(end)-float64(datetime.FromTime(time.Now())))/datetime.Second)
}

func getSetting(ctx *Context, name string, allowsMissing bool) (datum, error) {
	if value, exists := ctx.Session.GetSetting(name); exists {
		return types.NewText(value), nil
	}
	if allowsMissing {
		return types.Null, nil
	}
	return types.Null, settings.NewUnknownError(name)
}

func setSetting(ctx *Context, args []datum) (datum, error) {
	if args[0].IsNull() {
		return types.Null, sqlstate.Errorf(sqlstate.NullValueNotAllowed, "SET requires parameter name")
	}
	name, value := args[0].Clone().GetText(), args[1].Clone().GetText()
	if args[1].IsNull() {
		value = ctx.Session.GetResetSetting(name)
	}
	value, err := ctx.Session.SetSetting(name, value, args[2].GetBool())
	return types.NewText(value), err
}

// MakeIdentityCall returns a call of nextval as an identity column makes it.
func MakeIdentityCall(nextval *Call) *Call {
	call := *nextval
	call.Implementation = adaptUnary(func(ctx *Context, sequence int64) (int64, error) {
		return ctx.Sequences.NextValue(types.OID(sequence), true)
	})
	return &call
}

func registerSequences(r *registry) {
	r.add("nextval(regclass) int8 volatile", adaptUnary(func(ctx *Context, sequence int64) (int64, error) {
		return ctx.Sequences.NextValue(types.OID(sequence), false)
	}))
	r.add("currval(regclass) int8 volatile", adaptUnary(func(ctx *Context, sequence int64) (int64, error) {
		return ctx.Sequences.GetCurrentValue(types.OID(sequence))
	}))
	r.add("lastval() int8 volatile", adaptNullary(func(ctx *Context) (int64, error) { return ctx.Sequences.GetLastValue() }))
	r.add("setval(regclass, int8, bool = true) int8 volatile",
		adaptTernary(func(ctx *Context, sequence, value int64, isCalled bool) (int64, error) {
			return value, ctx.Sequences.SetValue(types.OID(sequence), value, isCalled)
		}))
}

func registerAdvisoryLocks(r *registry) {
	acquire := func(ctx *Context, lock AdvisoryLock) (datum, error) {
		_, err := ctx.Session.AcquireAdvisoryLock(lock, true)
		return types.VoidValue, err
	}
	tryToAcquire := func(ctx *Context, lock AdvisoryLock) (datum, error) {
		isGranted, err := ctx.Session.AcquireAdvisoryLock(lock, false)
		return types.NewBool(isGranted), err
	}
	release := func(ctx *Context, lock AdvisoryLock) (datum, error) {
		wasHeld, err := ctx.Session.ReleaseAdvisoryLock(lock)
		return types.NewBool(wasHeld), err
	}
	add := func(name, result string, isTransaction bool, perform func(*Context, AdvisoryLock) (datum, error)) {
		for _, suffix := range []string{"", "_shared"} {
			implementation := adaptScalar(func(ctx *Context, args []datum) (datum, error) {
				lock := AdvisoryLock{Key: args[0].GetInt(), IsPair: len(args) == 2, IsShared: suffix != "", IsTransaction: isTransaction}
				if lock.IsPair {
					lock.Key = lock.Key<<32 | int64(uint32(args[1].GetInt()))
				}
				return perform(ctx, lock)
			})
			r.add(name+suffix+"(int8) "+result+" volatile", implementation)
			r.add(name+suffix+"(int4, int4) "+result+" volatile", implementation)
		}
	}
	add("pg_advisory_lock", "void", false, acquire)
	add("pg_advisory_xact_lock", "void", true, acquire)
	add("pg_try_advisory_lock", "bool", false, tryToAcquire)
	add("pg_try_advisory_xact_lock", "bool", true, tryToAcquire)
	add("pg_advisory_unlock", "bool", false, release)
	r.add("pg_advisory_unlock_all() void volatile", adaptNullary(func(ctx *Context) (datum, error) {
		return types.VoidValue, ctx.Session.ReleaseAllAdvisoryLocks()
	}))
}
