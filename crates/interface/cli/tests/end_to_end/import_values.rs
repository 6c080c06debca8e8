//! Files of which `raftsearch import` could lose rows or change values without an error.

use parquet::data_type::Int32Type;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use serde_json::{Value, json};

use crate::harness::*;
use crate::import::convert_file;
use crate::import_formats::{convert_text, expect_refusal};

/// Returns the value at `pointer` in each bulk line of `file`.
#[track_caller]
fn select_values(file: impl AsRef<[u8]>, options: &[&str], pointer: &str) -> Value {
    convert_file(file.as_ref(), options).unwrap().iter().map(|line| json!(line.pointer(pointer))).collect()
}

#[test]
fn data_row_is_never_the_header() {
    let table = "Message,Country,Channel\na,US,Call\nb,ID,Message\n\"c\nid,message,x,y\",DE,Text\n";
    for title in ["", "Tickets\n", "Tickets,,\n\n"] {
        let texts = select_values(format!("{title}{table}"), &["--text-column=message"], "/text");
        assert_eq!(texts, json!(["a", "b", "c\nid,message,x,y"]), "{title}");
    }
    expect_refusal(&format!("Report,ID\n{table}"), "--text-column=message", "may be line 1 or line 2");
    expect_refusal("Message,Country,Channel\na,US,Call\nb,DE,Text\nc,US,Call\n", "", "may be line 1 or line 3");
    expect_refusal("text\na\nb\nc\nname, id, text\nd\n", "", "may be line 1 or line 5");
    expect_refusal("Channel,Text\nid,text\n1,a\n", "", "may be line 1 or line 2");
}

#[test]
fn header_with_spaces_after_its_commas_is_no_title() {
    for (header, options) in [("Name, Address 1, Channel", ""), ("Name, Address, Channel", "--text-column=text")] {
        expect_refusal(&format!("{header}\nAnn,Main St,Text\nBob,High St,Call\n"), options, "may be line 1 or line 2");
    }
    assert_eq!(select_values("Tickets, March 2024\nid,text\n1,a\n", &[], "/text"), json!(["a"]));
}

#[test]
fn patch_sends_no_object_that_held_only_its_text() {
    let row = json!({"op": "patch", "id": 1, "_source": {"fields": {"summary": "new"}, "status": "open"}});
    let options = ["--metadata-column=_source", "--text-column=_source.fields.summary"];
    assert_eq!(select_values(row.to_string(), &options, "/metadata"), json!([{"status": "open"}]));
    for blank in [json!({}), json!(null)] {
        let row = json!({"op": "patch", "id": 1, "comments": [blank, {"body": "a"}], "status": "open"});
        let metadata = select_values(row.to_string(), &["--text-column=comments.body"], "/metadata");
        assert_eq!(metadata, json!([{"status": "open"}]));
    }
}

#[test]
fn unnamed_index_column_does_not_make_a_row_the_header() {
    let rows = "0,1,text,hello\n1,2,text,world\n2,3,image,logo\n";
    expect_refusal(&format!(",id,type,body\n{rows}"), "", "pass --text-column");
    expect_refusal(&format!(",number,type,body\n{rows}"), "", "may be line 1 or line 2");
    let texts = select_values(format!(",Tickets,,\n,id,type,body\n{rows}"), &["--text-column=body"], "/text");
    assert_eq!(texts, json!(["hello", "world", "logo"]));
}

#[test]
fn unnamed_inner_column_does_not_make_a_row_the_header() {
    let rows = "1,x,text,first\n2,y,mail,second\n";
    for header in ["id,,type,body", "id,,,body"] {
        expect_refusal(&format!("{header}\n{rows}"), "", "pass --text-column");
    }
    expect_refusal(&format!("number,,type,body\n{rows}"), "", "may be line 1 or line 2");
    let file = format!("Tickets,,,2024-01-01\nid,tag,type,text\n{rows}");
    expect_refusal(&file, "", "may be line 1 or line 2");
    assert_eq!(select_values(file, &["--header-line=2"], "/text"), json!(["first", "second"]));
}

#[test]
fn blank_cells_do_not_make_a_title_or_a_row_the_header() {
    for title in ["Tickets,Exported by Ann,,,2024-01-01", "Format,Text,,,2024-01-01"] {
        let file = format!("{title}\nid,type,owner,status,text\n1,mail,Ann,open,hello\n");
        expect_refusal(&file, "", "may be line 1 or line 2");
        assert_eq!(select_values(file, &["--header-line=2"], "/text"), json!(["hello"]), "{title}");
    }
    expect_refusal("id,title,note,\n1,a,b,\n2,text,,x\n3,c,d,\n", "", "pass --text-column");
}

#[test]
fn appended_cell_keeps_its_spelling() {
    for cell in ["15.03.2024", "42", "4.10", "TRUE"] {
        assert_eq!(select_values(format!("op,id,text,append\npatch,1,,{cell}\n"), &[], "/append"), json!([cell]));
    }
    let table = "op,id,text,append\npatch,1,,{\"body\":\"a\"}\n";
    assert_eq!(select_values(table, &[], "/append"), json!([{"body": "a"}]));
}

#[test]
fn first_element_does_not_decide_the_array_of_rows() {
    let tickets = json!([{"id": 1}, {"id": 2, "text": "a"}]);
    let file = json!({"tickets": tickets, "comments": [{"id": 9, "text": "b"}]});
    expect_refusal(&file.to_string(), "", "pass --rows-key");
    let file = json!({"tickets": tickets, "users": [{"id": 8}, {"id": 9}], "tags": ["a", "b"]});
    assert_eq!(select_values(file.to_string(), &[], "/id"), json!(["1", "2"]));
}

#[test]
fn quoted_line_breaks_change_neither_header_nor_terminator() {
    for terminator in ["\r", "\n", "\r\n"] {
        let table = ["Tickets", "Priority,\"Due\nDate\",id,text,Notes", "high,x,1,\"a\nb\",", "low,x,2,c,", ""];
        assert_eq!(select_values(table.join(terminator), &[], "/text"), json!(["a\nb", "c"]));
    }
}

#[test]
fn stray_quotes_are_found_in_irregular_tables() {
    for table in [
        "id,text\n9f1c-ab07,\"Help\nc2e4-11d0,screen 27\"\n",
        "id\ttext\nkim\t\"Help\nalex\tscreen 27\"\n",
        "id,text,status\n1,\"Help,open\n2,b, c,open\n3\n4,screen 27\",open\n",
    ] {
        expect_refusal(table, "", "a quote on line 2 joins");
    }
    assert_eq!(convert_text("id,text,status\n1,\"Hello,\nThanks, Kim\",open\n", "").unwrap().len(), 1);
}

#[test]
fn stray_quotes_are_found_between_rows_with_words_as_ids() {
    let ambiguous = "id,text\nalpha,\"broken screen\nbe,refund\ngammas,monitor 27\"\npi,parcel\n";
    for table in
        [ambiguous, "id;text\nkim;\"Help\nalex;screen 27\"\n", "id,text,status\nkim,\"Help,open\nal,27\",new\n"]
    {
        expect_refusal(table, "", "a quote on line 2 joins");
    }
    assert_eq!(convert_text("id,text\nkim,\"Hello\nThanks, Kim\"\n", "").unwrap().len(), 1);
}

#[test]
fn rounded_and_missing_ids_are_rejected() {
    for id in ["1,23457E+15", "1001,0", "NULL", "#N/A"] {
        let table = format!("id;text\n{id};a\n");
        expect_refusal(&table, "", "is not an identifier");
        assert_eq!(select_values(table, &["--type=id=string"], "/id"), json!([id]));
    }
}

#[test]
fn each_comment_has_its_own_text_key() {
    let row = json!({"id": 1, "text": [{"plain_body": "a", "body": "x"}, {"plain_body": null, "body": "b"}, {"text": "c"}, "d"]});
    assert_eq!(select_values(row.to_string(), &[], "/text"), json!(["a\n\nb\n\nc\n\nd"]));
}

#[test]
fn first_json_value_does_not_decide_the_layout() {
    let rows = [json!({"comments": [{"text": "x"}]}), json!({"text": "a", "comments": [{"text": "y"}]})];
    let options = ["--generate-ids", "--text-column=text"];
    assert_eq!(select_values(format_lines(rows.clone()), &options, "/text"), json!([null, "a"]));
    expect_refusal(&format!("{}\n{{\"text\": \"a\"}}", rows[0]), "", "pass --rows-key");
    let row = r#"{"id": 1, "text": "a"}"#;
    assert_eq!(select_values(row.repeat(2), &[], "/text"), json!(["a", "a"]));
    for first_line in ["[INFO] export started", r#"{"id": 9, "tags": ["#] {
        expect_refusal(&format!("{first_line}\n{row}\n{row}\n"), "--format json", "1 rows would be rejected");
    }
}

#[test]
fn decoding_changes_no_character() {
    let utf_16 = |text: &str| Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes));
    let lone_surrogate = [utf_16("\u{feff}id,text\na"), vec![0, 0xd8], utf_16(",x\n")].concat();
    for (file, encoding) in
        [(&b"id,text\na\xe9,x\n"[..], "utf-8"), (b"id,text\na\xe9,x\n", "shift_jis"), (&lone_surrogate, "utf-16")]
    {
        let error = convert_file(file, &["--encoding", encoding]).unwrap_err();
        assert!(error.contains("line 2") && error.contains("--encoding"), "{error}");
    }
    let texts = select_values("\u{feff}id,text\n1,café \u{fffd}\n", &["--encoding=windows-1252"], "/text");
    assert_eq!(texts, json!(["café \u{fffd}"]));
}

#[test]
fn cells_keep_their_meaning() {
    expect_refusal("id;text;amount\n1;a;12.500\n2;b;900\n", "", "\"12.500\" on line 2");
    expect_refusal("id\ttext\tamount\tprice\n1\ta\t12.500\t2,50\n", "", "\"12.500\" on line 2");
    expect_refusal("id;text;c\n1;a;12€50\n", "--type c=decimal-comma", "is not a 64-bit number");
    assert_eq!(select_values("id;text;c\n1;a;1.125\n2;b;2.5\n", &[], "/metadata/c"), json!([1.125, 2.5]));
    for (cell, type_name, expected) in [
        ("24-Aug-27", "date:ymd", json!("2024-08-27")),
        ("24-Aug-27", "date:dmy", json!("2027-08-24")),
        ("2024-07-01 12:00 America/New_York", "date:%F %R %Q", json!("2024-07-01T16:00:00Z")),
        (r#"['a, "b"', "can't", 'c\'\xa0']"#, "list", json!(["a, \"b\"", "can't", "c'\u{a0}"])),
    ] {
        let values =
            select_values(format!("id;text;c\n1;a;{cell}\n"), &[&format!("--type=c={type_name}")], "/metadata/c");
        assert_eq!(values[0], expected);
    }
}

#[test]
fn bulk_fields_are_not_metadata() {
    let lines = vec![
        json!({"op": "put", "id": "1", "text": "a", "external_version": 10, "metadata": {}}),
        json!({"op": "delete", "id": "1", "external_version": 11}),
    ];
    assert_eq!(convert_text(&format_lines(lines.clone()), ""), Ok(lines));
    let patch = r#"{"Op": "patch", "Id": 1, "If_Version": 3, "append": "a", "add": {"tags": ["vip"]}}"#;
    let line = &convert_text(patch, "").unwrap()[0];
    let fields = ["op", "if_version", "append", "add"].map(|name| &line[name]);
    assert_eq!(json!(fields), json!(["patch", 3, "a", {"tags": ["vip"]}]));
    assert_eq!(select_values("id,text,remove\n1,a,true\n", &[], "/metadata/remove"), json!([true]));
    let changes = "{\"id\": 1, \"subject\": \"a\", \"body\": \"b\"}\n{\"op\": \"delete\", \"id\": 1}";
    assert_eq!(select_values(changes, &["--text-column=subject,body"], "/op"), json!(["put", "delete"]));
}

#[test]
fn two_level_parquet_list_is_flat() {
    let schema = "message m { required int32 text; optional group tags (LIST) { repeated int32 array; } }";
    let schema = parse_message_type(schema).unwrap().into();
    let mut writer = SerializedFileWriter::new(Vec::new(), schema, Default::default()).unwrap();
    let mut row_group = writer.next_row_group().unwrap();
    let tags = (&[1, 2, 3][..], Some(&[2, 2, 2, 1, 0][..]), Some(&[0, 1, 0, 0, 0][..]));
    for (values, definition_levels, repetition_levels) in [(&[0; 4][..], None, None), tags] {
        let mut column = row_group.next_column().unwrap().unwrap();
        column.typed::<Int32Type>().write_batch(values, definition_levels, repetition_levels).unwrap();
        column.close().unwrap();
    }
    row_group.close().unwrap();
    assert_eq!(select_values(writer.into_inner().unwrap(), &[], "/metadata/tags"), json!([[1, 2], [3], [], null]));
}

#[test]
fn empty_parquet_page_ends_no_column() {
    let file = include_bytes!("../fixtures/parquet/empty-page.parquet");
    assert_eq!(select_values(file, &[], "/metadata/order"), json!([{"number": 7, "items": [1, 2]}]));
}

#[test]
fn damaged_parquet_page_is_refused() {
    let mut file = *include_bytes!("../fixtures/parquet/empty-page.parquet");
    file[memchr::memmem::find(&file, b"refund 100").unwrap()] = b'R';
    assert!(convert_file(&file, &[]).unwrap_err().contains("checksum"));
}

#[test]
fn an_object_with_many_rows_is_not_taken_for_one() {
    expect_refusal(r#"{"text": "March", "tickets": [{"id": 1, "text": "a"}]}"#, "", "--rows-key");
    expect_refusal(r#"{"id": "export", "tickets": [{"id": 1, "text": "a"}]}"#, "", "--rows-key");
    expect_refusal(r#"{"text": {"0": "a", "1": "b"}}"#, "", "orient");
}

#[test]
fn the_header_of_a_concatenated_file_is_no_row() {
    assert_eq!(select_values("id,text\r\na,x\r\n\u{feff}id,text\r\nb,y\r\n", &[], "/id"), json!(["a", "b"]));
}

#[test]
fn a_short_date_is_read_in_the_given_order() {
    let dates = select_values("id,text,day\n1,a,15.03.24\n2,b,15.03.2024\n", &["--type=day=date:dmy"], "/metadata/day");
    assert_eq!(dates[0], dates[1]);
}

#[test]
fn a_second_header_may_differ_in_case_but_not_in_order() {
    assert_eq!(select_values("id,text\na,x\nID,Text\nb,y\n", &[], "/id"), json!(["a", "b"]));
    for rows in ["id,text,тема\na,x,p\nId,Text,Тема\nb,y,q\n", "sep=;\nid;text\na;x\nsep=;\nid;text\nb;y\n"] {
        assert_eq!(select_values(rows, &[], "/id"), json!(["a", "b"]));
    }
    expect_refusal("id,text\na,x\ntext,id\ny,b\n", "", "line 3 is a header");
}

#[test]
fn other_quoted_cells_do_not_hide_stray_quotes() {
    for rows in [
        "alpha,\"broken screen\nbe,monitor 27\"\npi,\"late, again\"\n",
        "pi,\"a \"\"late\"\" one, again\"\nalpha,\"broken screen\nbe,monitor 27\"\n",
        "alpha,\"broken screen\nempty,\nbe,monitor 27\"\npi,parcel\n",
        "7,\"broken screen\nbe,monitor 27\"\npi,parcel\n",
    ] {
        let table = format!("id,text\n{rows}");
        expect_refusal(&table, "", "--trust-quotes");
        assert_eq!(convert_text(&table, "--trust-quotes").unwrap().len(), 2);
    }
    for table in [
        "id,text,status\nkim,\"Hello,\nThanks, Kim\",open\npi,parcel,new\n",
        "id,text\nkim,\"Total\n$1,250\"\npi,parcel\n",
        "id,text\nkim,\"Hello\nit broke,again\"\npi,\"late, again\"\n",
        "text,status\n\"Hello,it broke\nagain\",open\n\"late, again\",new\n",
        "id,text,status\nkim,\"Hello, Al\nred, green, blue\nThanks, Kim\",open\npi,parcel,new\n",
        "id,text\nkim,\"Hello\nThanks,\u{a0}Kim\"\npi,parcel\n",
        "id,text\n1,\"Hello\nThanks,Kim\"\n2,parcel\n",
    ] {
        assert_eq!(convert_text(table, "").unwrap().len(), 2);
    }
}

#[test]
fn a_data_frame_is_not_taken_for_one_row() {
    for frame in [
        r#"{"text": {"alpha": "a", "be": "b"}}"#,
        r#"{"text": ["a", "b"], "status": ["open", "new"], "owner": [{"name": "Kim"}, {"name": "Al"}]}"#,
        r#"{"status": {"jo@x.example": "open", "be": null}, "Text": {"jo@x.example": "a", "be": "b"}}"#,
        r#"{"id": {"alpha": 1, "be": 2}, "text": {"alpha": "a", "be": "b"}}"#,
        r#"{"text": {"0": "a", "1": "b"}}{"text": {"0": "c"}}"#,
    ] {
        expect_refusal(frame, "", "orient");
    }
    let row = r#"{"text": {"subject": "a", "body": "b"}}"#;
    for (file, row_count) in [
        (format!("[{row}]"), 1),
        (format!("{row}\n{row}"), 2),
        (row.replacen('{', r#"{"id": 1, "#, 1), 1),
        (row.replacen('{', r#"{"metadata": {"status": "open"}, "#, 1), 1),
    ] {
        assert_eq!(select_values(file, &[], "/text/body"), json!(vec!["b"; row_count]));
    }
}

#[test]
fn an_export_of_one_document_is_one_row() {
    for (key, value) in [
        ("text", json!({"1": "a", "subject": "b"})),
        ("metadata", json!({"comments": [{"id": 1, "text": "a"}, {"id": 2, "text": "b"}]})),
    ] {
        let file = format_lines([json!({"op": "put", "id": "7", key: value})]);
        assert_eq!(select_values(file, &[], &format!("/{key}")), json!([value]));
    }
}

#[test]
fn every_array_of_a_file_may_hold_the_rows() {
    let row = json!({"id": 1, "text": "a"});
    let pages = [json!({"tickets": [], "comments": [row]}), json!({"tickets": [row], "comments": []})];
    expect_refusal(&format_lines(pages), "", "pass --rows-key");
    let large_rows = vec![json!({"id": 1, "text": "a".repeat(1 << 20)}); 33];
    let result = convert_text(&json!({"first": large_rows, "second": [row]}).to_string(), "");
    assert!(result.is_err_and(|error| error.contains("pass --rows-key")));
}

#[test]
fn an_id_or_tenant_may_also_be_a_text_column() {
    let options = ["--id-column=key", "--tenant-column=company", "--text-column=key,company,body"];
    let expected = json!([{"key": "SUP-7", "company": "acme", "body": "a"}]);
    for file in ["key,company,body\nSUP-7,acme,a\n".to_owned(), expected.to_string()] {
        assert_eq!(select_values(file, &options, "/text"), expected);
    }
}

#[test]
fn a_code_with_a_point_keeps_its_digits() {
    for cell in ["01.10", "+1.2025550140"] {
        let table = format!("id,text,c\n1,a,{cell}\n2,b,47.10\n");
        assert_eq!(select_values(table, &[], "/metadata/c"), json!([cell, "47.10"]));
    }
}

#[test]
fn a_second_header_with_other_columns_is_refused() {
    for header in ["id,text,status", "\u{feff}ID,Text", "text,status,id,owner"] {
        expect_refusal(&format!("id,text,owner\n1,a,kim\n{header}\n2,b,closed\n"), "", "line 3 is a header");
    }
    assert_eq!(select_values("id,text,vip\nid,a,\n2,text,vip\n", &[], "/id"), json!(["id", "2"]));
}

#[test]
fn a_row_that_repeats_a_column_name_as_its_id_is_no_header() {
    let table = "id,text,type\n1,a,b\ntype,Type,text\nid,ID,text\ntext,text,type\n";
    assert_eq!(select_values(table, &[], "/id"), json!(["1", "type", "id", "text"]));
    expect_refusal("id,text,tag\n1,a,b\ntag,tag,id,text\n", "", "line 3 is a header");
}

#[test]
fn an_unescaped_quote_shows_that_quotes_around_prose_may_be_stray() {
    for (header, end) in [("text", ""), ("text,status", ",")] {
        let rows = format!("{header}\n\"5 inch{end}\nscreen 24\"{end}\n");
        expect_refusal(&format!("{rows}a 27\" screen{end}\n"), "", "a quote on line 2 joins 2 lines");
        let texts = select_values(format!("{rows}\"a 27\"\" screen\"{end}\n"), &[], "/text");
        assert_eq!(texts, json!([format!("5 inch{end}\nscreen 24"), "a 27\" screen"]));
    }
}

#[test]
fn a_padded_or_signed_amount_is_a_number() {
    for (name, cell, expected) in [("price", "09.99", 9.99), ("lat", "+48.858370123", 48.858370123)] {
        let table = format!("id,text,{name}\n1,a,{cell}\n2,b,12.50\n");
        assert_eq!(select_values(table, &[], &format!("/metadata/{name}")), json!([expected, 12.5]));
    }
}

#[test]
fn stray_quotes_are_found_beside_valid_quoted_cells_and_as_ditto_marks() {
    for table in [
        "id,note,text\n8,\"first\nsecond\",\"5 inch\n9,none,screen 24\"\n10,none,other\n",
        "text,id,note\n\"5 inch,be,none\nscreen 24\",pi,\"first\nsecond\"\nother,rho,none\n",
        "id,text,note\nbe,\"5 inch,none\npi,screen 24\",\"a,b\"\nrho,other,none\n",
        "id,text\nalpha,broken\nbe,\"\npi,\"\n",
        "id,text,status\r\nalpha,broken,new\r\nbe,\",\r\npi,\",open\r\n",
    ] {
        expect_refusal(table, "", "--trust-quotes");
        assert_eq!(convert_text(table, "--trust-quotes").unwrap().len(), 2);
    }
}
