"""`import` stores every cell as its format defines it, or stops and names it."""

import base64
import json

import pyarrow
import pyarrow.parquet
import pytest

from support.system import run_command


@pytest.fixture
def convert_file(tmp_path):
    def run_dry_import(content, *arguments):
        path = tmp_path / "rows"
        if isinstance(content, str):
            path.write_bytes(content.encode())
        elif content is not None:
            pyarrow.parquet.write_table(content, path)
        result = run_command("import", "tickets", path, "--dry-run", *arguments, cwd=tmp_path)
        return [json.loads(line) for line in result.stdout.splitlines()], result.stderr if result.returncode else ""

    return run_dry_import


@pytest.mark.parametrize(
    ("first_lines", "text_column"),
    [
        ("number,,,body\n1,x,text,first", "body"),
        ("lang,type,,text\nid,text,x,first", "text"),
        ("number,kind,,\n1,text,x,first", "column_4"),
    ],
)
def test_row_is_not_taken_for_a_header_with_unnamed_columns(convert_file, first_lines, text_column):
    content = f"{first_lines}\n2,y,mail,second\n3,z,mail,third\n"
    lines, error = convert_file(content)
    assert not lines and "--header-line 1" in error
    options = ["--generate-ids", "--text-column", text_column, "--ignore-column", content.partition(",")[0]]
    lines, _ = convert_file(content, "--header-line", 1, *options)
    assert [line["text"] for line in lines] == ["first", "second", "third"]


@pytest.mark.parametrize("terminator", ["\n", "\r\n", "\r"])
def test_header_line_selects_the_header(convert_file, terminator):
    content = terminator.join(["\ufeffid;text", "", "text;id", "hello;7", ""])
    lines, _ = convert_file(content, "--header-line", 3)
    assert [(line["id"], line["text"]) for line in lines] == [("7", "hello")]
    assert "that line is blank" in convert_file(content, "--header-line", 2)[1]
    assert "fewer lines" in convert_file(content, "--header-line", 9)[1]


def test_unnamed_columns_are_named_by_their_positions(convert_file):
    lines, _ = convert_file("id,text,,status,,\n1,a,premium,open,7,\n2,b,,closed\n")
    assert [line["metadata"] for line in lines] == [
        {"column_3": "premium", "status": "open", "column_5": 7},
        {"status": "closed"},
    ]
    assert "the row has 4 cells" in convert_file("id,text,\n1,Hello, world,\n")[1]
    assert "named `column_3`" in convert_file("id,text,,column_3\n1,a,b,c\n")[1]


def test_null_text_column_of_a_patch_is_not_ignored(convert_file):
    row = json.dumps({"op": "patch", "id": "1", "subject": "a", "notes": None})
    assert convert_file(row, "--text-column", "subject,notes")[0][0]["text"] == {"subject": "a", "notes": None}
    assert "`notes` is null" in convert_file(row, "--text-column", "notes")[1]
    table = "op,id,subject,notes\npatch,1,a,\n"
    assert convert_file(table, "--text-column", "subject,notes")[0][0]["text"] == {"subject": "a"}


@pytest.mark.parametrize(
    ("field", "value", "type_name"),
    [
        (pyarrow.field("c", pyarrow.duration("us")), 5_000_000, "duration in microseconds"),
        (pyarrow.field("c", pyarrow.list_(pyarrow.duration("s"))), [5], "duration in seconds"),
        (pyarrow.field("c", pyarrow.int64(), metadata={"ARROW:extension:name": "pandas.period"}), 650, "pandas.period"),
    ],
)
def test_unknown_parquet_type_stops_the_import(convert_file, field, value, type_name):
    schema = pyarrow.schema([("id", pyarrow.string()), ("text", pyarrow.string()), field])
    table = pyarrow.table({"id": ["1"], "text": ["a"], "c": [value]}, schema)
    lines, error = convert_file(table)
    assert not lines and f"column `c` has the unsupported type {type_name}" in error
    assert len(convert_file(table, "--ignore-column", "c")[0]) == 1
    assert convert_file(table, "--type", "c=number")[0][0]["metadata"] == {"c": value}


def test_128_bit_integer_stops_the_import(convert_file, tmp_path):
    # Polars writes such a column. pyarrow has no such type, so the width in its schema is replaced.
    message = pyarrow.schema([("text", pyarrow.string()), ("c", pyarrow.int64())]).serialize().to_pybytes()
    assert message.count(b"\x01\x40\0\0\0") == 1
    message = message.replace(b"\x01\x40\0\0\0", b"\x01\x80\0\0\0")
    table = pyarrow.table({"text": ["a"], "c": pyarrow.array([(65).to_bytes(16, "little")], pyarrow.binary(16))})
    with pyarrow.parquet.ParquetWriter(tmp_path / "rows", table.schema, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"ARROW:schema": base64.b64encode(message)})
    assert "column `c` has the unsupported type 128-bit integer" in convert_file(None)[1]
    assert "128-bit integer" in convert_file(None, "--type", "c=string")[1]


def test_type_string_accepts_an_unknown_parquet_type_only_if_it_stores_strings(convert_file):
    def convert_value(value):
        field = pyarrow.field("c", pyarrow.scalar(value).type, metadata={"ARROW:extension:name": "month"})
        table = pyarrow.table({"text": ["a"], "c": [value]}, pyarrow.schema([("text", pyarrow.string()), field]))
        return convert_file(table, "--type", "c=string")

    assert "unsupported type month" in convert_value(650)[1]
    assert convert_value("2024-03")[0][0]["metadata"] == {"c": "2024-03"}


def test_parquet_columns_with_the_same_name_stop_the_import(convert_file):
    table = pyarrow.table([["a"], [1], [2]], names=["text", "c", "c"])
    assert "two columns are named `c`" in convert_file(table)[1]
    assert len(convert_file(table, "--ignore-column", "c")[0]) == 1


def test_named_range_index_of_a_data_frame_is_a_column(convert_file):
    def convert_frame(name, start, stop, step, *arguments):
        index = {"kind": "range", "name": name, "start": start, "stop": stop, "step": step}
        metadata = {"pandas": json.dumps({"index_columns": [index]})}
        return convert_file(pyarrow.table({"text": ["a", "b"]}, metadata=metadata), *arguments)[0]

    assert [line["id"] for line in convert_frame("id", 101, 103, 1)] == ["101", "102"]
    assert [line["metadata"] for line in convert_frame("year", 2024, 2019, -4)] == [{"year": 2024}, {"year": 2020}]
    for index in [(None, 0, 2, 1), ("year", 0, 3, 1), ("year", 0, 2, 0), ("year", 0, 2, 1, "--ignore-column=year")]:
        assert [line["metadata"] for line in convert_frame(*index)] == [{}, {}]


@pytest.mark.parametrize(
    "content",
    [
        "name,channel\nAl,email\nBo,phone\nEd,Text\nFay,phone\n",
        "name,channel\nEd,Text\nFay,phone\n",
        "name,kind,note\nlogo,image,a\n\nintro,text,b\nclip,video,c\n",
        "name,kind,note\nlogo,image\nintro,text\nclip,video\n",
    ],
)
def test_only_row_with_the_cell_text_is_not_taken_for_the_header(convert_file, content):
    lines, error = convert_file(content)
    assert not lines and "--header-line 1" in error


def test_title_of_two_cells_is_skipped_if_it_is_a_phrase(convert_file):
    assert len(convert_file("Tickets, March 2024\ntext,status\na,open\n")[0]) == 1
    for content in ("Exported by,Jo\nid,text\n1,a\n", "Exported by,Jo\ntext,status\na,open\n"):
        assert "--header-line 2" in convert_file(content, "--text-column", "text")[1]
        assert len(convert_file(content, "--header-line", 2)[0]) == 1


def test_header_line_counts_lines_as_the_error_does(convert_file):
    content = "a,b,c\r\r\nid,text,status\r\r\n1,a,open\r\r\n"
    assert "line 1 or line 2" in convert_file(content)[1]
    assert len(convert_file(content, "--header-line", 2)[0]) == 1


@pytest.mark.parametrize("content", ["channel\nemail\ntext\nphone\n", "channel,\nemail,\n\nText,\nphone,\n"])
def test_no_row_of_a_single_column_is_taken_for_the_header(convert_file, content):
    lines, error = convert_file(content)
    assert not lines and "the header may be line 1 or line" in error
    assert len(convert_file(content, "--text-column", "channel")[0]) == 3
    assert len(convert_file("sep=,\ntext\nhello\n")[0]) == 1
    assert len(convert_file("Tickets\ntext\nhello\n", "--text-column", "text")[0]) == 1


@pytest.mark.parametrize("value", ['1, "c": 2', '{"k": 1, "k": 2}', '[{"a": {"k": 1, "b": 2, "\\u006b": 3}}]'])
def test_row_with_a_repeated_key_is_rejected(convert_file, value):
    row = f'{{"id": "1", "text": "a", "c": {value}}}'
    assert "` twice" in convert_file(row)[1]
    assert len(convert_file(row, "--ignore-column", "c")[0]) == 1


def test_parquet_map_with_a_repeated_key_is_rejected(convert_file):
    column = pyarrow.array([[("k", 1), ("k", 2)]], pyarrow.map_(pyarrow.string(), pyarrow.int64()))
    assert "the key `k` twice" in convert_file(pyarrow.table({"text": ["a"], "c": column}))[1]


def test_tensor_with_several_axes_stops_the_import(convert_file):
    def convert_tensor(shape, *arguments):
        tensor_type = pyarrow.fixed_shape_tensor(pyarrow.int32(), shape)
        column = tensor_type.wrap_array(pyarrow.array([[1, 2, 3, 4]], tensor_type.storage_type))
        return convert_file(pyarrow.table({"text": ["a"], "c": column}), *arguments)

    assert "tensor of shape [2, 2]" in convert_tensor([2, 2])[1]
    for lines, _ in [convert_tensor([4]), convert_tensor([2, 2], "--type", "c=number")]:
        assert lines[0]["metadata"] == {"c": [1, 2, 3, 4]}


@pytest.mark.parametrize("parent", [None, []])
def test_empty_parent_of_text_columns_in_a_patch_removes_their_fields(convert_file, parent):
    rows = [{"id": "1", "s": {"a": "x", "b": "y"}}, {"op": "patch", "id": "1", "s": parent}]
    content = "\n".join(map(json.dumps, rows))
    assert convert_file(content, "--text-column", "s.a,s.b")[0][1]["text"] == {"a": None, "b": None}
    assert "`s.a` is null" in convert_file(content, "--text-column", "s.a")[1]


def test_keyword_in_a_vector_cell_is_not_base64(convert_file):
    assert [line.get("vector") for line in convert_file("id,vector\n1,NULL\n2,None\n3,AQID\n")[0]] == [
        None,
        None,
        "AQID",
    ]
    assert "is not a list of numbers" in convert_file("id,vector\n1,TRUE\n")[1]


@pytest.mark.parametrize("suffix", ["000", "0000", "00000", "0" * 20])
def test_generated_ids_of_short_rows_are_distinct(convert_file, suffix):
    lines, _ = convert_file("text\n" + "".join(f"{index % 7}{suffix}\n" for index in range(5000)))
    assert len({line["id"] for line in lines}) == 5000


@pytest.mark.parametrize(
    ("content", "options"),
    [
        ("format,body,\nText,Refund,open\nHTML,Parcel,open\n", []),
        (",text,lang,format\nen,Refund,en,HTML\n\nid,Parcel,de,Text\nen,Card,en,HTML\n", ["--text-column", "text"]),
        ("body,,\nRefund,text,2024-01-01\nParcel,html,2024-01-02\n", []),
        (",body\n1,Text\n2,Parcel\n", []),
        ("kind;body\nmail;Dear, Text, more\n", []),
    ],
)
def test_line_with_several_cells_is_the_header_or_stops_the_import(convert_file, content, options):
    lines, error = convert_file(content, *options)
    assert not lines and "--header-line 1" in error


@pytest.mark.parametrize("title", ["Tickets", "Tickets,,", "Tickets, March 2024", "sep=,", ",,"])
def test_plain_title_is_skipped(convert_file, title):
    assert [line["id"] for line in convert_file(f"{title}\nid,text,status\n1,a,open\n")[0]] == ["1"]


def test_error_values_are_no_ids_or_tenants(convert_file):
    values = ["#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#BEZUG!", "#¿NOMBRE?", "#N/D", "\\N", "<NA>", "1.23457E15"]
    rows = [*(f"{value},acme,a" for value in values), *(f"1,{value},a" for value in values), "#12,#acme,a", "12E3,b,a"]
    lines, error = convert_file("\n".join(["id,tenant,text", *rows]))
    assert [line["id"] for line in lines] == ["#12", "12E3"] and f"{2 * len(values)} rows would be rejected" in error


def test_patch_and_delete_change_no_object_that_held_only_other_columns(convert_file):
    row = {"_id": {"$oid": "1"}, "organization": {"id": "acme"}, "audit": {"by": {"name": "a"}}}
    patch = {"op": "patch", "fields": {"summary": "a"}, "comments": [{"body": "b"}], "labels": {}, "tags": []}
    options = ["--id-column=_id.$oid", "--tenant-column=organization.id", "--ignore-column=audit.by.name"]
    content = "\n".join(json.dumps(row | fields) for fields in (patch, {"op": "delete", "status": None}))
    lines, error = convert_file(content, *options, "--text-column=fields.summary,comments")
    assert not error and [line.get("metadata") for line in lines] == [{"labels": {}, "tags": []}, None]


@pytest.mark.parametrize("columns", ["Body,comments.body", "body,Body"])
def test_text_columns_get_distinct_field_names(convert_file, columns):
    second_text = {"comments": [{"body": "b"}]} if "comments" in columns else {"Body": "b"}
    lines, _ = convert_file(json.dumps({"id": 1, "body": "a", **second_text}), "--text-column", columns)
    assert sorted(lines[0]["text"].values()) == ["a", "b"]


def test_column_chunks_has_one_meaning_in_all_rows(convert_file):
    values = [[{"id": "a", "text": "a"}], [{"id": "a", "text": "a", "author": "b"}], [], None]
    content = "\n".join(json.dumps({"id": index, "text": "a", "chunks": value}) for index, value in enumerate(values))
    lines, error = convert_file(content)
    assert [line["id"] for line in lines] == ["0", "2", "3"] and "--ignore-column chunks.KEY" in error
    assert not any(line.get("metadata") for line in lines)
    lines, _ = convert_file(content, "--ignore-column=chunks.author")
    assert [len(line.get("chunks", [])) for line in lines] == [1, 1, 0, 0]
    assert [line["metadata"]["chunks"] for line in convert_file(content, "--chunks-as-metadata")[0]] == values


def test_rows_with_only_chunks_are_not_taken_for_wrappers(convert_file):
    content = json.dumps({"chunks": [{"id": "a", "text": "a"}, {"id": "b", "text": "b"}]}) + "\n"
    assert [len(line.get("chunks", [])) for line in convert_file(content * 3)[0]] == [2, 2, 2]


@pytest.mark.parametrize(
    ("content", "cause"),
    [
        ('{"ids": ["1", "2"], "body": ["a", "b"], "embeddings": null}', "data frame"),
        ('{"index": {"_id": "1"}}\n{"body": "a"}\n', "action lines"),
    ],
)
def test_dump_whose_objects_are_no_rows_is_refused(convert_file, content, cause):
    lines, error = convert_file(content, "--text-column=body")
    assert not lines and cause in error


def test_chunks_column_hides_neither_a_missing_text_column_nor_vectors(convert_file):
    assert "rejected" in convert_file('{"id": 1, "body": "hello", "chunks": null}')[1]
    row = {"id": 1, "chunks": [{"id": "a", "text": "first", "vector": [1, 2]}]}
    for column in ("chunks.text", "chunks"):
        [line], _ = convert_file(json.dumps(row), f"--text-column={column}")
        assert (line["text"], line["chunks"]) == ("first", [{"id": "a", "vector": [1, 2]}])


def test_row_whose_vector_is_as_long_as_a_list_is_no_table(convert_file):
    assert len(convert_file('{"text": "a", "vector": [1, 2], "tags": ["x", "y"]}')[0]) == 1


def test_header_with_spaces_is_no_title_above_a_row_with_known_names(convert_file):
    assert "may be line 1 or line 2" in convert_file("Name, Country, Channel\nAnn,ID,Text\nBob,US,Call\n")[1]
