use rand::{
    RngExt, SeedableRng,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, SliceRandom},
};

use super::*;

const COLUMNS: [Column; 2] = [
    Column { names: &["first_name", "name"], content: Content::Text, is_required: true },
    Column { names: &["amount"], content: Content::Money, is_required: true },
];

fn rows(file: &[u8]) -> Result<Vec<(String, u32)>> {
    let mut rows = Vec::new();
    CsvFile::new(file, &COLUMNS)?.for_each(|row| {
        let [name, amount] = row.cells();
        rows.push((name.parse("text")?, amount.number()?));
        Ok(())
    })?;
    Ok(rows)
}

#[test]
fn a_file_reads_the_same_however_it_was_saved() {
    let files: [&[u8]; _] = [
        b"first_name,amount\na,1\nb,20\n",
        b"\xef\xbb\xbf\"First Name\",\"AMOUNT\"\r\n\"a\",\"1\"\r\n\"b\",\"20\"",
        b"name,amount\ra,1\rb,20\r",
        b"sep=;\nname;amount\na;1\nb;20\n",
        b"amount\tname\n 1 \t a\n20\tb\n",
        b"name|amount\na|1\nb|20\n",
        b"Fares, by name\n,\nMarch,\n\nname,amount\n\na,1\n,\nb,20\n , \n",
        b"name,amount,invoice\na,1,\"1199\"\nb,20,INV1200\n",
        b"name,amount,date\na,1,2027-01-10\nb,20,10.01.2027\n",
        b"name,zone,amount\na,12,1\nb,3,20\n",
        b"name;amount;zone\na;1;100\nb;20;200\n",
        b"name,amount,note\ra,1,x\rb,20,y\n",
        b"note,name,amount,more\r\"x\ny\",a,1,z\rx,b,20,z",
        b"name,amount\r\r\na,1\r\r\nb,20\r\r\n",
        b"name, \"amount\"\na,1\nb,20\n",
        b"name,amount,zone\na,\"1\",100\nb,\"20\",20\n",
        b"name,amount,note\ra,1\rb,20\r",
        b"name,amount,,\na,1,,\nb,20\n",
        b"name,amount\na,1,\nb,20,\n",
        b",name,amount,note\n0,a,1,\"caf\xe9, or\ntea\"\n1,b,20\n",
    ];
    for file in files {
        let expected = [("a".into(), 1), ("b".into(), 20)];
        assert_eq!(rows(file).unwrap(), expected, "{}", file.escape_ascii());
    }
}

#[test]
fn what_could_be_misread_is_refused_with_its_cause_and_line() {
    let cases: [(&[u8], &str); _] = [
        (b" \n", "it is empty"),
        (b"a,1\n", "no header that names the columns `first_name,amount`"),
        (b"\xff\xfen\0a\0m\0e\0,\0a\0m\0o\0u\0n\0t\0\n\0", "UTF-8"),
        (b"name,amount\n,\n", "no rows"),
        (b"name,amount,Amount\na,1,2\n", "columns 2 and 3"),
        (b"a,1\nname,amount\nb,2\n", "line 1: move it below"),
        (b"name,amount\r\n\r\na,1\r\nb,1.000\r\n", "line 4: `amount` is \"1.000\""),
        (b"name,amount\n\n\na,1E+3", "line 4: `amount` is \"1E+3\""),
        (b"name,amount\ra,1\rb\r", "line 3: `amount` is empty"),
        (b"amount, name\n1, \"a\"\n", "line 2: remove the space before the quote"),
        (b"name,amount\na,4294967296\n", "must be smaller"),
        (b"name,amount\na,1,000\n", "line 2: it has more values"),
        (b"name,amount,\na,1,000\n", "line 2: it has more values"),
        (b"name,amount,note\na,1,000,\n", "line 2: it has more values"),
        (b"name,amount\na,1\nb,25", "line 3: the file ends without a line break, so `amount`"),
        (b"amount;name\n1;a", "line 2: the file ends without a line break, so `name`"),
        (b"name,amount,note\na,12,0\n", "line 2: `amount` may be 12 or 12,0"),
        (b"name,amount,zone\na,250,5\n", "line 2: `amount` may be 250 or 250,5"),
        (b"name,amount,zone\na,1,250\n", "line 2: `amount` may be 1 or 1,250"),
        (b"name,amount,zone\na,1,12\nb,20,3\n", "line 2: `amount` may be 1 or 1,12"),
        (b"name,amount,zone\na,1,12\nb,20,1200\n", "line 2: `amount` may be 1 or 1,12"),
        (b"name,amount,x\na,12,50\nb,3,75\n", "line 2: `amount` may be 12 or 12,50"),
        (b"name,amount,x\na,1,tea\nb,12,50\nc,1,2", "line 3: `amount` may be 12 or 12,50"),
        (b"name,amount,invoice\na,1,1199\nb,20,1200\n", "line 2: `amount` may be 1 or 1,1199"),
        (b"name,amount,x\na,1,020.50\n", "line 2: `amount` may be 1 or 1,020.50"),
        (b"name;amount;zone\na;250;3\nb;4\n", "line 3 has no column 3, and line 2"),
        (b"name,amount\r\"a\",\"1\"\r\r\"b\",\"25", "line 4: a quote is never closed"),
        (b"name\tamount\na\t1\n\"", "line 3: a quote is never closed"),
        (b"\"name,amount\na,1\n", "line 1: a quote is never closed"),
        (b"name,amount,note\na,1,x\nb,25", "line 3: it stops before the last column"),
        (b"name,amount,\"note\na,1,x\"\nb,2,y\n", "line 1: a quoted value runs on"),
        (b"note,name,amount\n\"x,a,1\n\"y\",b,2\n", "line 2: a quoted value runs on"),
        (b"name,amount,note\na,1,000\n", "line 2: `amount` may be 1 or 1,000"),
        (b"name,amount,note\na,1,\"x\nb,2,y\n", "line 2: a quoted value runs on"),
        (b"name,amount,note\na,1,\"x\nb,2,y\"\nc,3,z\n", "line 2: a quoted value runs on"),
    ];
    for (file, expected) in cases {
        let message = format!("{:#}", rows(file).unwrap_err());
        assert!(message.contains(expected), "{} gave {message:?}", file.escape_ascii());
    }
}

#[test]
fn rows_beyond_the_search_for_the_header_are_all_read() {
    let file = format!("name,amount\n{}", "abc,1234\n".repeat(20_000));
    assert_eq!(rows(file.as_bytes()).unwrap(), vec![("abc".into(), 1234); 20_000]);
}

#[test]
fn lines_are_counted_across_buffers() {
    let file = format!("name,amount,note\r\n{}b,\"2", "abc,12345\r\n".repeat(300_000));
    let message = format!("{:#}", rows(file.as_bytes()).unwrap_err());
    assert!(message.starts_with("line 300002: a quote"), "{message}");
}

type Payment = (String, u32, u64);

fn payments(file: &str) -> Result<Vec<Payment>> {
    let columns = [
        Column { names: &["order"], content: Content::Text, is_required: true },
        Column { names: &["to"], content: Content::NumberOrKey, is_required: true },
        Column { names: &["amount"], content: Content::Money, is_required: true },
    ];
    let mut payments = Vec::new();
    CsvFile::new(file.as_bytes(), &columns)?.for_each(|row| {
        let [order, to, amount] = row.cells();
        payments.push((order.id(Ids::Text)?, to.number()?, amount.number()?));
        Ok(())
    })?;
    Ok(payments)
}

/// A sound file in a random form.
#[derive(Clone)]
struct Sheet {
    payments: Vec<Payment>,
    columns: Vec<&'static str>,
    /// Each with its line end. The first is the header.
    lines: Vec<(Vec<String>, &'static str)>,
    separator: &'static str,
}

impl Sheet {
    fn new(random: &mut ChaCha8Rng) -> Self {
        let mut columns = vec!["order", "to", "amount"];
        columns.extend(["address", "invoice"].into_iter().filter(|_| random.random()));
        columns.shuffle(random);
        let payments = Vec::from_iter((0..random.random_range(1..6)).map(|row| {
            (format!("r{row}x"), random.random_range(1..2000), random.random_range(1000..90_000))
        }));
        let quote = *["", "\""].choose(random).unwrap();
        let mut line = |payment: Option<&Payment>| {
            let cell = |&column: &&str| match (payment, column) {
                (None, _) => format!("{quote}{column}{quote}"),
                (Some((order, ..)), "order") => format!("{quote}{order}{quote}"),
                (Some((_, to, _)), "to") => format!("{quote}{to}{quote}"),
                (Some((.., amount)), "amount") => format!("{quote}{amount}{quote}"),
                (_, "invoice") => random.random_range(10_000..99_999).to_string(),
                _ => ["York", "", "\"High Street\nLeeds\""].choose(random).unwrap().to_string(),
            };
            (columns.iter().map(cell).collect(), *["\n", "\r\n", "\r"].choose(random).unwrap())
        };
        let lines = [None].into_iter().chain(payments.iter().map(Some)).map(&mut line).collect();
        let separator = [",", ",", ";", "\t", "|"].choose(random).unwrap();
        Self { payments, columns, lines, separator }
    }

    fn text(&self) -> String {
        self.lines.iter().map(|(cells, end)| cells.join(self.separator) + end).collect()
    }

    fn mangled(mut self, random: &mut ChaCha8Rng) -> Self {
        let line = random.random_range(0..self.lines.len());
        let place = random.random_range(0..self.columns.len());
        let cell = &mut self.lines[line].0[place];
        let is_amount = line > 0 && self.columns[place] == "amount";
        match random.random_range(0..3) {
            0 if is_amount => cell.insert(cell.len() - 3, ','),
            1 if cell.ends_with('"') => _ = cell.pop(),
            1 => cell.insert(0, '"'),
            _ => cell.push(' '),
        }
        self
    }
}

#[test]
fn a_file_that_is_cut_or_mangled_gives_its_true_rows_or_is_refused() {
    const SEEDS: u64 = 300;
    let mut sound_files_read = 0;
    for seed in 0..SEEDS {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let sheet = Sheet::new(random);
        let whole = sheet.text();
        match payments(&whole) {
            Ok(read) => assert_eq!(read, sheet.payments, "{whole:?}"),
            Err(error) => {
                assert!(format!("{error:#}").contains("`amount` may be"), "{whole:?}: {error:#}");
                continue;
            }
        }
        sound_files_read += 1;
        for cut in (0..whole.len()).map(|length| &whole[..length]) {
            let Ok(read) = payments(cut) else { continue };
            assert!(sheet.payments.starts_with(&read), "seed {seed}: {cut:?} gave {read:?}");
        }
        for _ in 0..40 {
            let mangled = sheet.clone().mangled(random).text();
            match payments(&mangled).map_err(|error| format!("{error:#}")) {
                Ok(read) => assert_eq!(read, sheet.payments, "seed {seed}: {mangled:?}"),
                Err(why) => assert!(why.starts_with("line ") || why.contains("header"), "{why}"),
            }
        }
    }
    assert!(sound_files_read > SEEDS * 9 / 10, "only {sound_files_read} were read");
}
