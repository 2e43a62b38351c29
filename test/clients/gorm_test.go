//go:build clients

package clients

import (
	"context"
	"errors"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gorm.io/driver/postgres"
	"gorm.io/gorm"
	"gorm.io/gorm/clause"
	"gorm.io/gorm/logger"
)

type Author struct {
	gorm.Model
	Email string `gorm:"size:50;uniqueIndex;not null"`
	Age   int32  `gorm:"default:18;check:age >= 0;comment:in years"`
	Books []Book `gorm:"constraint:OnDelete:CASCADE"`
}

type Book struct {
	ID       uint
	AuthorID uint    `gorm:"index"`
	Title    string  `gorm:"unique"`
	Price    float64 `gorm:"type:numeric(8,2)"`
	Labels   []Label `gorm:"many2many:book_labels;constraint:OnDelete:CASCADE"`
}

type Label struct {
	Name string `gorm:"primaryKey"`
}

// alteredAuthor is the next version of Author.
type alteredAuthor struct {
	gorm.Model
	Email   string `gorm:"size:100;uniqueIndex;not null"`
	Age     int64  `gorm:"default:21"`
	Country string `gorm:"default:NO;not null"`
}

func (alteredAuthor) TableName() string { return "authors" }

// schemaChangeLogger collects the statements that change a table.
type schemaChangeLogger struct {
	logger.Interface
	statements []string
}

var schemaChangePattern = regexp.MustCompile(`^(CREATE|ALTER|DROP) `)

func (l *schemaChangeLogger) Trace(_ context.Context, _ time.Time, getStatement func() (string, int64), _ error) {
	if statement, _ := getStatement(); schemaChangePattern.MatchString(statement) {
		l.statements = append(l.statements, statement)
	}
}

func TestGORM(t *testing.T) {
	changes := &schemaChangeLogger{Interface: logger.Discard}
	database, err := gorm.Open(postgres.Open(startServer(t)(t)), &gorm.Config{Logger: changes, TranslateError: true})
	require.NoError(t, err)
	pool, err := database.DB()
	require.NoError(t, err)
	defer pool.Close()

	t.Run("migrate", func(t *testing.T) {
		require.NoError(t, database.AutoMigrate(&Author{}, &Book{}, &Label{}))
		changes.statements = nil
		require.NoError(t, database.AutoMigrate(&Author{}, &Book{}, &Label{}))
		require.Empty(t, changes.statements)
	})
	t.Run("write and query", func(t *testing.T) { testGORMQueries(t, database) })
	t.Run("nested transactions", func(t *testing.T) {
		errUndo := errors.New("undo")
		require.NoError(t, database.Transaction(func(outer *gorm.DB) error {
			require.ErrorIs(t, outer.Transaction(func(inner *gorm.DB) error {
				return errors.Join(inner.Create(&Label{Name: "undone"}).Error, errUndo)
			}), errUndo)
			return outer.Create(&Label{Name: "kept"}).Error
		}))
		var names []string
		require.NoError(t, database.Model(&Label{}).Order("name").Pluck("name", &names).Error)
		require.Equal(t, []string{"kept", "math"}, names)
	})
	t.Run("alter and introspect", func(t *testing.T) {
		require.NoError(t, database.AutoMigrate(&alteredAuthor{}))
		columns, err := database.Migrator().ColumnTypes(&alteredAuthor{})
		require.NoError(t, err)
		columnTypes := map[string]string{}
		for _, column := range columns {
			columnTypes[column.Name()], _ = column.ColumnType()
		}
		require.Subset(t, columnTypes, map[string]string{"email": "character varying(100)", "age": "bigint", "country": "text"})
		indexes, err := database.Migrator().GetIndexes(&alteredAuthor{})
		require.NoError(t, err)
		require.Len(t, indexes, 2)
		require.NoError(t, database.Migrator().DropTable("book_labels", &Book{}, &Label{}, &Author{}))
	})
}

func testGORMQueries(t *testing.T, database *gorm.DB) {
	ada := Author{Email: "ada@example.com", Books: []Book{{Title: "Notes", Price: 9.5, Labels: []Label{{"math"}}}, {Title: "Letters", Price: 3}}}
	require.NoError(t, database.Create(&ada).Error)
	require.ErrorIs(t, database.Create(&Author{Email: ada.Email}).Error, gorm.ErrDuplicatedKey)
	require.ErrorIs(t, database.Create(&Book{AuthorID: 99}).Error, gorm.ErrForeignKeyViolated)
	upsert := clause.OnConflict{Columns: []clause.Column{{Name: "email"}}, DoUpdates: clause.AssignmentColumns([]string{"age"})}
	require.NoError(t, database.Clauses(upsert).Create(&[]Author{{Email: ada.Email, Age: 36}, {Email: "bob@example.com", Age: 7}}).Error)

	var loaded Author
	require.NoError(t, database.Preload("Books", "price > ?", 5).Preload("Books.Labels").First(&loaded, ada.ID).Error)
	require.EqualValues(t, 36, loaded.Age)
	require.Equal(t, ada.Books[:1], loaded.Books)
	var total float64
	require.NoError(t, database.Model(&Author{}).Joins("JOIN books ON author_id = authors.id").Select("sum(price)").Scan(&total).Error)
	require.Equal(t, 12.5, total)

	var bookCount int64
	require.NoError(t, database.Unscoped().Delete(&ada).Error)
	require.NoError(t, database.Model(&Book{}).Count(&bookCount).Error)
	require.Zero(t, bookCount)
}
