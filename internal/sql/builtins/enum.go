package builtins

import "github.com/baltra/baltradb/internal/sql/types"

func registerEnums(r *registry) {
	// listRange returns the labels from low to high, where NULL is unbounded.
	listRange := func(call *Call, low, high datum) (values []datum) {
		for _, label := range call.ArgumentTypes[0].Labels {
			if (low.IsNull() || label.SortOrder >= low.GetFloat()) && (high.IsNull() || label.SortOrder <= high.GetFloat()) {
				values = append(values, types.NewFloat(label.SortOrder))
			}
		}
		return values
	}
	listAll := func(call *Call) datum { return types.NewArray(listRange(call, types.Null, types.Null)) }
	r.addGeneric("enum_range(anyenum) anyarray stable nullable", func(call *Call) Implementation { return adaptConstant(listAll(call)) })
	r.addGeneric("enum_range(anyenum, anyenum) anyarray stable nullable", func(call *Call) Implementation {
		return adaptPureBinary(func(low, high datum) datum { return types.NewArray(listRange(call, low, high)) })
	})
	r.addGeneric("enum_first(anyenum) anyenum stable nullable", func(call *Call) Implementation {
		return adaptConstant(listAll(call).GetArray().GetElement([]int{1}))
	})
	r.addGeneric("enum_last(anyenum) anyenum stable nullable", func(call *Call) Implementation {
		return adaptConstant(listAll(call).GetArray().GetElement([]int{len(call.ArgumentTypes[0].Labels)}))
	})
}
