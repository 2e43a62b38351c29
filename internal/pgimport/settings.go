package pgimport

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// planSettings tries the source's settings. It returns the statements that store the supported ones, and describes the others.
func (l *loader) planSettings(ctx context.Context) (statements []string, _ error) {
	ownerAliases, ownerLogin := l.source.listOwnerAliases(), l.source.findOwnerLogin(l.record.Name)
	for _, setting := range slices.Concat(l.source.SessionDefaults, l.source.Settings) {
		object, description := "DATABASE "+quoteIdentifier(l.targetName), setting.Name+" = "+setting.Value
		if setting.Role != "" {
			object, description = "ROLE "+quoteIdentifier(setting.Role), description+" of role "+setting.Role
		}
		if slices.Contains(ownerAliases, setting.Role) {
			object = "ROLE SESSION_USER"
		}
		if setting.Name == "default_transaction_read_only" && !strings.HasPrefix(object, `ROLE "`) {
			continue // It stops the source's writers during the import.
		}
		if setting.Role != ownerLogin && slices.Contains(ownerAliases, setting.Role) {
			l.differences.add(KindSettings, "setting %s is not copied: the new owner has the settings of role %s", description, ownerLogin)
			continue
		}
		// FROM CURRENT keeps the quoting of a list such as search_path.
		statement := fmt.Sprintf("SELECT pg_catalog.set_config(%s, %s, true); ALTER %s SET %s FROM CURRENT",
			quoteLiteral(setting.Name), quoteLiteral(setting.Value), object, quoteIdentifier(setting.Name))
		if err := execute(ctx, l.target, "BEGIN", statement); isTransient(err) {
			return nil, err
		} else if err != nil {
			l.differences.add(KindSettings, "setting %s is not copied: %v", description, err)
		} else {
			statements = append(statements, statement)
		}
		if err := execute(ctx, l.target, "ROLLBACK"); err != nil {
			return nil, err
		}
	}
	return statements, nil
}
