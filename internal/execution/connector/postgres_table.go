package connector

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// readColumns finds the table $1, or else the table $3 in the schema $2. The server quotes all names that it returns for use
// in statements. A column can hold ids if it is long enough, and can be the arbiter of ON CONFLICT by itself. A domain has the output
// function of its base type.
const readColumns = `
SELECT a.attrelid::regclass::text, a.attname, quote_ident(a.attname), format_type(a.atttypid, a.atttypmod),
	a.atthasdef OR a.attidentity <> '' OR t.typdefault IS NOT NULL,
	t.typcategory = 'S' AND t.typlen < 0 AND a.atttypmod NOT BETWEEN 0 AND 258 AND EXISTS (
		SELECT FROM pg_catalog.pg_index i WHERE i.indrelid = a.attrelid AND i.indisunique AND i.indisvalid AND i.indimmediate
			AND i.indpred IS NULL AND i.indnkeyatts = 1 AND i.indkey[0] = a.attnum),
	t.typoutput = 'pg_catalog.byteaout'::regproc, t.typoutput IN ('pg_catalog.json_out'::regproc, 'pg_catalog.jsonb_out'::regproc)
FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_type t ON t.oid = a.atttypid
WHERE a.attnum > 0 AND NOT a.attisdropped
	AND a.attrelid = coalesce(to_regclass(quote_ident($1)), to_regclass(quote_ident($2) || '.' || quote_ident($3)))
ORDER BY a.attnum`

// maxEmbeddedBytes bounds a payload within JSON, where it can grow to six times its size.
const maxEmbeddedBytes = 256 << 10

type postgresColumn struct {
	quotedName, typeName   string
	hasDefault, canHoldIDs bool
	isBinary               bool
	// isJSONText marks a key or payload column of a JSON type. It gets text, because the JSON value null would become NULL.
	isJSONText bool
}

// postgresTable turns messages into rows. No text of a pipeline file or a message becomes part of a statement.
type postgresTable struct {
	settings *furrowv1.PostgresSink
	// name is quoted.
	name          string
	columns       []postgresColumn
	columnIndexes map[string]int
}

// postgresRow is a JSON object that has the columns with isSet, unless the sink itself has a refusal.
type postgresRow struct {
	object  []byte
	isSet   []bool
	refusal error
	// largeValue, unless nil, is that of the payload column. It is a parameter of its own, and its row a statement of its own.
	largeValue []byte
}

func (s *postgresSink) readTable() (*postgresTable, error) {
	settings := s.settings
	var schema, name []byte // NULL, unless the table has two parts.
	if before, after, _ := strings.Cut(settings.Table, "."); before != "" && after != "" {
		schema, name = []byte(before), []byte(after)
	}
	rows, err := s.execute(readColumns, nil, []byte(settings.Table), schema, name)
	if err != nil {
		return nil, fmt.Errorf("read the columns of table %q: %w", settings.Table, err)
	} else if len(rows) == 0 {
		return nil, fmt.Errorf("table %q does not exist (names are case-sensitive); create it with the column %q text PRIMARY KEY", settings.Table, settings.IdColumn)
	}
	table := &postgresTable{settings: settings, name: string(rows[0][0]), columnIndexes: map[string]int{}}
	for index, row := range rows {
		table.columnIndexes[string(row[1])] = index
		table.columns = append(table.columns, postgresColumn{
			quotedName: string(row[2]), typeName: string(row[3]), hasDefault: string(row[4]) == "t", canHoldIDs: string(row[5]) == "t",
			isBinary: string(row[6]) == "t", isJSONText: string(row[7]) == "t" && slices.Contains([]string{settings.KeyColumn, settings.PayloadColumn, settings.HeadersColumn}, string(row[1])),
		})
	}
	if index, found := table.columnIndexes[settings.IdColumn]; !found || !table.columns[index].canHoldIDs {
		return nil, fmt.Errorf("table %s needs a unique text column %q, which prevents duplicates; add it with ALTER TABLE %[1]s ADD %[2]q text UNIQUE", table.name, settings.IdColumn)
	}
	for _, column := range []string{settings.KeyColumn, settings.PayloadColumn, settings.EventTimeColumn, settings.HeadersColumn} {
		if _, found := table.columnIndexes[column]; column != "" && !found {
			return nil, fmt.Errorf("table %s has no column %q", table.name, column)
		}
	}
	return table, nil
}

func (t *postgresTable) encodeRow(message task.Message) postgresRow {
	row := postgresRow{isSet: make([]bool, len(t.columns)), object: make([]byte, 0, min(len(message.Payload), maxEmbeddedBytes)+len(message.ID)+len(message.Key)+64)}
	row.refusal = t.addValue(&row, t.settings.IdColumn, []byte(escapeText(message.ID)))
	if t.settings.KeyColumn != "" {
		row.refusal = t.addValue(&row, t.settings.KeyColumn, []byte(message.Key))
	}
	if t.settings.EventTimeColumn != "" && !message.EventTime.IsZero() { // The server would round the last nanosecond of a window into the next.
		row.refusal = cmp.Or(row.refusal, t.addValue(&row, t.settings.EventTimeColumn, []byte(formatEventTime(message.EventTime.Truncate(time.Microsecond)))))
	}
	if t.settings.HeadersColumn != "" && len(message.Headers) > 0 {
		encoded, _ := json.Marshal(message.Headers) // Every map of strings has an encoding.
		row.refusal = cmp.Or(row.refusal, t.addValue(&row, t.settings.HeadersColumn, encoded))
	}
	switch {
	case row.refusal != nil:
	case t.settings.PayloadColumn != "":
		row.refusal = t.addValue(&row, t.settings.PayloadColumn, message.Payload)
	default:
		row.refusal = t.addFields(&row, message.Payload)
	}
	row.object[0], row.object = '{', append(row.object, '}') // It has started with a comma.
	return row
}

func appendJSONString(encoded []byte, text string) []byte {
	quoted, _ := json.Marshal(text) // Every string has an encoding.
	return append(encoded, quoted...)
}

// addValue stores value as it is: as bytes, as JSON or as text, by the type of the column.
func (t *postgresTable) addValue(row *postgresRow, column string, value []byte) error {
	index := t.columnIndexes[column]
	definition := t.columns[index]
	switch row.isSet[index] = true; {
	case !definition.isBinary && !utf8.Valid(value):
		return fmt.Errorf("the value for column %q is not UTF-8, and the column is no bytea", column)
	case definition.isJSONText && !json.Valid(value):
		return fmt.Errorf("the value for column %q is not JSON", column)
	case column == t.settings.PayloadColumn && len(value) > maxEmbeddedBytes:
		row.largeValue = value
		return nil
	}
	if row.object = append(appendJSONString(append(row.object, ','), column), ':'); definition.isBinary {
		row.object = append(hex.AppendEncode(append(row.object, `"\\x`...), value), '"')
	} else {
		row.object = appendJSONString(row.object, string(value))
	}
	return nil
}

// skippedValue validates the value of a field without a copy.
type skippedValue struct{}

func (*skippedValue) UnmarshalJSON([]byte) error { return nil }

func (t *postgresTable) addFields(row *postgresRow, payload []byte) error {
	var fields map[string]skippedValue
	if json.Unmarshal(payload, &fields) != nil || fields == nil || !utf8.Valid(payload) {
		return errors.New("the payload is no JSON object; to store it as a whole, set payload_column")
	}
	for name := range fields {
		switch index, found := t.columnIndexes[name]; {
		case !found:
			return fmt.Errorf("table %s has no column for the field %.80q", t.name, name)
		case row.isSet[index]:
			return fmt.Errorf("the field %q is the sink's id_column or key_column, or another column that it fills", name)
		default:
			row.isSet[index] = true
		}
	}
	if payload = bytes.TrimSpace(payload); len(fields) > 0 {
		row.object = append(append(row.object, ','), payload[1:len(payload)-1]...)
	}
	return nil
}

// canShareStatement reports whether two rows agree on which defaults apply. Any other column is NULL where it is not set.
func (t *postgresTable) canShareStatement(first, second postgresRow) bool {
	for index, column := range t.columns {
		if column.hasDefault && first.isSet[index] != second.isSet[index] {
			return false
		}
	}
	return first.largeValue == nil && second.largeValue == nil
}

// postgresInsert has a statement, the part of it that converts the values, and the parameters of both.
type postgresInsert struct {
	statement, conversion string
	parameters            [][]byte
	// formats is nil if all parameters are text.
	formats []int16
}

// formatInsert returns the statement for the rows without a refusal. It is empty if there are none.
func (t *postgresTable) formatInsert(rows []postgresRow) (insert postgresInsert) {
	rows = slices.DeleteFunc(slices.Clone(rows), func(row postgresRow) bool { return row.refusal != nil })
	if len(rows) == 0 {
		return insert
	}
	var parameter []byte
	for _, row := range rows {
		parameter = append(append(parameter, ','), row.object...)
	}
	parameter[0] = '['
	insert.parameters = [][]byte{append(parameter, ']')}
	var names, values, definitions []string
	for index, column := range t.columns {
		if !slices.ContainsFunc(rows, func(row postgresRow) bool { return row.isSet[index] }) {
			continue
		}
		value, typeName := column.quotedName, column.typeName
		if rows[0].largeValue != nil && index == t.columnIndexes[t.settings.PayloadColumn] {
			if value, insert.parameters = "$2", append(insert.parameters, rows[0].largeValue); column.isBinary {
				insert.formats = []int16{0, 1}
			}
			typeName = "text" // The object lacks the field.
		} else if column.isJSONText {
			value, typeName = value+"::"+typeName, "text"
		}
		names, values, definitions = append(names, column.quotedName), append(values, value), append(definitions, column.quotedName+" "+typeName)
	}
	insert.conversion = fmt.Sprintf("SELECT %s FROM pg_catalog.json_to_recordset($1) AS message (%s)", strings.Join(values, ", "), strings.Join(definitions, ", "))
	insert.statement = fmt.Sprintf("INSERT INTO %s (%s) %s ON CONFLICT (%s) DO NOTHING",
		t.name, strings.Join(names, ", "), insert.conversion, t.columns[t.columnIndexes[t.settings.IdColumn]].quotedName)
	return insert
}
