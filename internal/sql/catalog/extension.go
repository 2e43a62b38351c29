package catalog

import "github.com/baltra/baltradb/internal/sql/types"

// ModDateTimeOID is the OID of the extension moddatetime, and of its trigger function. A trigger therefore depends on the extension.
const ModDateTimeOID OID = types.FirstExtensionOID

// GetTriggerFunction returns the trigger function that the extension provides and the executor implements, or nil.
func (e *Extension) GetTriggerFunction() *Function {
	if e == nil || e.OID != ModDateTimeOID {
		return nil
	}
	function := newBuiltinTrigger(e.OID, e.Name)
	function.SchemaOID = e.SchemaOID
	return function
}

// GetPrerequisite returns the element of AvailableExtensions that must be installed before the extension, or nil.
func (e *Extension) GetPrerequisite() *Extension {
	if e.OID == types.Earth.ExtensionOID {
		return FindAvailableExtension("cube")
	}
	return nil
}
