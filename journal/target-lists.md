# Keys and the target list

**Problem.** Sort, group, distinct and window keys are matched to the select list by comparing expressions, in both the binder and the planner. A review attributed about 34 bug files to expression identity and volatility (inherited, model-labelled).

**Not built.** The proposed design binds the list once, with hidden entries for unselected keys, and lets each key refer to an entry by index. It has not been attempted, and the comparisons remain.

**Done instead.** Two of the three open bugs had other causes than the matching: a [check that skipped arguments](bugs/group-key-accepts-aggregate.md), and a [whole-row reference that did not count as a read](bugs/key-repeats-volatile-call.md).
The third, a set-returning window key, now uses the rule of group keys.

**For the redesign.** Indexes alone do not suffice. PostgreSQL also replaces a key inside a larger target, as in `unnest(f()) * 10`, so one comparison of subexpressions must remain at the end of binding.
