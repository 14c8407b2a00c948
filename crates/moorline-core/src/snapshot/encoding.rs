//! How the schema is written as bytes.
//!
//! Every value is a *number* (LEB128, zigzag if it has a sign) or *bytes* (their length as a number, and then they).
//!
//! - A **message** is bytes: its fields, by rising tag. A field is one byte, which is twice its tag plus 1 if its value
//!   is bytes, and then that value. A field is left out while it has its default: zero, false, empty, `None`, never, or
//!   an enum's first variant. A reader skips the fields that it does not know.
//! - A **list** is bytes: its values.
//! - An **enum** is a number. A reader refuses one that it does not know.
//! - A **choice** is bytes: its variant's number, and then that variant's fields. One that the reader does not know
//!   reads as `Unknown`.
//!
//! Keys and owed bytes are borrowed both ways, so only the record itself has to be wiped.

use super::time::Time;
use crate::wire::Reader;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::net::IpAddr;

/// What a record can hold.
pub(crate) trait Value<'a>: Default {
    const IS_BYTES: bool;

    fn is_default(&self) -> bool;
    fn write(&self, out: &mut Vec<u8>);
    /// Replaces a default. Messages are large, and returning them would copy each once for every level above it.
    fn fill(&mut self, from: &mut Reader<'a>) -> Option<()>;

    #[inline(always)]
    fn read(from: &mut Reader<'a>) -> Option<Self> {
        let mut value = Self::default();
        value.fill(from).map(|()| value)
    }

    #[inline(always)]
    fn write_field(&self, tag: u8, out: &mut Vec<u8>) {
        if !self.is_default() {
            self.write_after(tag << 1 | u8::from(Self::IS_BYTES), out);
        }
    }

    #[inline(always)]
    fn write_after(&self, key: u8, out: &mut Vec<u8>) {
        out.push(key);
        self.write(out);
    }
}

/// Reads a value that fills `bytes`.
pub(crate) fn decode<'a, T: Value<'a>>(bytes: &'a [u8]) -> Option<T> {
    let from = &mut Reader::new(bytes);
    T::read(from).filter(|_| from.is_empty())
}

/// Writes whatever `body` does, after its length.
#[inline]
pub(super) fn write_nested(out: &mut Vec<u8>, body: impl FnOnce(&mut Vec<u8>)) {
    out.push(0);
    let start = out.len();
    body(out);
    match out.len() - start {
        len @ ..0x80 => out[start - 1] = len as u8,
        len => widen_length(out, start, len),
    }
}

fn widen_length(out: &mut Vec<u8>, start: usize, len: usize) {
    let more = len.ilog2() as usize / 7;
    out.resize(start + len + more, 0);
    out.copy_within(start..start + len, start + more);
    for (index, byte) in out[start - 1..start + more].iter_mut().enumerate() {
        *byte = (len >> (7 * index)) as u8 & 0x7f | if index < more { 0x80 } else { 0 };
    }
}

/// A message that is being read. Its fields must be asked for by rising tag.
pub(super) struct Fields<'a> {
    from: Reader<'a>,
    /// The last tag that was asked for.
    passed: u8,
}

impl<'a> Fields<'a> {
    #[inline(always)]
    pub fn open(from: &mut Reader<'a>) -> Option<Self> {
        Some(Self { from: Reader::new(Value::read(from)?), passed: 0 })
    }

    #[inline(always)]
    pub fn variant(&mut self) -> Option<u64> {
        u64::read(&mut self.from)
    }

    #[inline(always)]
    pub fn fill<T: Value<'a>>(&mut self, tag: u8, value: &mut T) -> Option<()> {
        self.skip_below(tag)?;
        match self.from.rest() {
            [key, rest @ ..] if *key == tag << 1 | u8::from(T::IS_BYTES) => {
                self.from = Reader::new(rest);
                value.fill(&mut self.from)
            }
            _ => Some(()),
        }
    }

    #[inline(always)]
    pub fn take<T: Value<'a>>(&mut self, tag: u8) -> Option<T> {
        let mut value = T::default();
        self.fill(tag, &mut value).map(|()| value)
    }

    #[inline(always)]
    pub fn finish(mut self) -> Option<()> {
        self.skip_below(u8::MAX)
    }

    #[inline(always)]
    fn skip_below(&mut self, tag: u8) -> Option<()> {
        if self.from.rest().first().is_some_and(|key| key >> 1 < tag) {
            self.from = skip(self.from.clone(), self.passed, tag)?;
        }
        self.passed = tag;
        Some(())
    }
}

/// Skips the unknown fields between two tags. One at or below `passed` is out of order, or of the wrong kind.
#[cold]
fn skip(mut from: Reader<'_>, mut passed: u8, end: u8) -> Option<Reader<'_>> {
    while from.rest().first().is_some_and(|key| key >> 1 < end) {
        let key = from.u8().filter(|key| key >> 1 > passed)?;
        passed = key >> 1;
        if key & 1 == 1 { <&[u8]>::read(&mut from).map(drop) } else { u64::read(&mut from).map(drop) }?;
    }
    Some(from)
}

pub(super) const fn are_rising(tags: &[u8]) -> bool {
    match tags {
        [first, rest @ ..] => *first < if let [next, ..] = rest { *next } else { 128 } && are_rising(rest),
        [] => true,
    }
}

/// Defines messages, enums and choices, and how each is written and read.
macro_rules! schema {
    ($($(#[$doc:meta])* $kind:ident $name:ident $(<$life:lifetime>)? { $($body:tt)* })*) => {
        $($crate::snapshot::encoding::$kind! { $(#[$doc])* $name $(<$life>)? { $($body)* } })*
    };
}

macro_rules! message {
    ($(#[$doc:meta])* $name:ident $(<$life:lifetime>)? { $($(#[$about:meta])* $tag:literal $field:ident: $type:ty,)* }) => {
        $(#[$doc])*
        #[derive(Default, PartialEq)]
        #[cfg_attr(test, derive(Debug))]
        pub(crate) struct $name $(<$life>)? { $($(#[$about])* pub $field: $type,)* }

        const _: () = assert!(encoding::are_rising(&[0, $($tag),*]));

        impl<'a> Value<'a> for $name $(<$life>)? {
            const IS_BYTES: bool = true;

            #[inline]
            fn is_default(&self) -> bool {
                $(Value::is_default(&self.$field))&&*
            }

            fn write(&self, out: &mut Vec<u8>) {
                encoding::write_nested(out, |out| { $(self.$field.write_field($tag, out);)* });
            }

            fn fill(&mut self, from: &mut Reader<'a>) -> Option<()> {
                let mut fields = encoding::Fields::open(from)?;
                $(fields.fill($tag, &mut self.$field)?;)*
                fields.finish()
            }
        }
    };
}

macro_rules! numbered {
    ($(#[$doc:meta])* $name:ident { $($(#[$about:meta])* $number:literal $variant:ident,)* }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(crate) enum $name { $($(#[$about])* $variant = $number,)* }

        impl Default for $name {
            fn default() -> Self {
                [$(Self::$variant),*][0]
            }
        }

        impl Value<'_> for $name {
            const IS_BYTES: bool = false;

            fn is_default(&self) -> bool {
                *self == Self::default()
            }

            fn write(&self, out: &mut Vec<u8>) {
                (*self as u64).write(out);
            }

            #[inline]
            fn fill(&mut self, from: &mut Reader<'_>) -> Option<()> {
                Self::numbered(u64::read(from)?).map(|it| *self = it)
            }
        }

        impl $name {
            pub fn numbered(number: u64) -> Option<Self> {
                match number { $($number => Some(Self::$variant),)* _ => None }
            }
        }
    };
}

macro_rules! choice {
    ($(#[$doc:meta])* $name:ident $(<$life:lifetime>)? {
        $($(#[$about:meta])* $number:literal $variant:ident $({ $($tag:literal $field:ident: $type:ty),* $(,)? })?,)*
    }) => {
        $(#[$doc])*
        #[derive(Default, PartialEq)]
        #[cfg_attr(test, derive(Debug))]
        pub(crate) enum $name $(<$life>)? {
            /// A later release's. Its number here is 0.
            #[default]
            Unknown,
            $($(#[$about])* $variant $({ $($field: $type,)* })?,)*
        }

        const _: () = assert!(encoding::are_rising(&[0, $($number),*]) $($(&& encoding::are_rising(&[0, $($tag),*]))?)*);

        impl<'a> Value<'a> for $name $(<$life>)? {
            const IS_BYTES: bool = true;

            fn is_default(&self) -> bool {
                matches!(self, Self::Unknown)
            }

            fn write(&self, out: &mut Vec<u8>) {
                encoding::write_nested(out, |out| match self {
                    Self::Unknown => out.push(0),
                    $(Self::$variant $({ $($field,)* })? => {
                        out.push($number);
                        $($($field.write_field($tag, out);)*)?
                    })*
                });
            }

            fn fill(&mut self, from: &mut Reader<'a>) -> Option<()> {
                let mut fields = encoding::Fields::open(from)?;
                *self = match fields.variant()? {
                    $($number => Self::$variant $({ $($field: fields.take($tag)?,)* })?,)*
                    _ => Self::Unknown,
                };
                fields.finish()
            }
        }
    };
}
pub(super) use {choice, message, numbered, schema};

impl Value<'_> for u64 {
    const IS_BYTES: bool = false;

    #[inline]
    fn is_default(&self) -> bool {
        *self == 0
    }

    #[inline(always)]
    fn write(&self, out: &mut Vec<u8>) {
        if *self < 0x80 { out.push(*self as u8) } else { write_long(*self, out) }
    }

    #[inline(always)]
    fn write_after(&self, key: u8, out: &mut Vec<u8>) {
        if *self < 0x80 {
            out.extend_from_slice(&[key, *self as u8]);
        } else {
            out.push(key);
            write_long(*self, out);
        }
    }

    #[inline(always)]
    fn fill(&mut self, from: &mut Reader<'_>) -> Option<()> {
        let (value, len) = match *from.rest() {
            [a @ ..0x80, ..] => (a.into(), 1),
            [a, b @ ..0x80, ..] => (Self::from(a & 0x7f) | Self::from(b) << 7, 2),
            _ => read_long(from.rest())?,
        };
        *self = value;
        from.bytes(len).map(drop)
    }
}

fn write_long(mut rest: u64, out: &mut Vec<u8>) {
    while rest >= 0x80 {
        out.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    out.push(rest as u8);
}

/// Also returns its length.
fn read_long(bytes: &[u8]) -> Option<(u64, usize)> {
    let mut value = 0;
    for (index, &byte) in bytes.iter().take(10).enumerate() {
        value |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            return Some((value, index + 1));
        }
    }
    None
}

/// Writes types as another, through a conversion each way. The way back may refuse.
macro_rules! written_as {
    ($($type:ty as $form:ty: |$it:ident| $to:expr, $back:expr;)*) => {$(
        impl<'a> Value<'a> for $type {
            const IS_BYTES: bool = <$form>::IS_BYTES;

            #[inline]
            fn is_default(&self) -> bool {
                *self == Self::default()
            }

            #[inline]
            fn write(&self, out: &mut Vec<u8>) {
                let $it = self;
                <$form>::write(&$to, out);
            }

            #[inline(always)]
            fn write_after(&self, key: u8, out: &mut Vec<u8>) {
                let $it = self;
                <$form>::write_after(&$to, key, out);
            }

            #[inline(always)]
            fn fill(&mut self, from: &mut Reader<'a>) -> Option<()> {
                let $it = <$form>::read(from)?;
                $back.map(|it| *self = it)
            }
        }
    )*};
}

written_as! {
    u8 as u64: |it| (*it).into(), it.try_into().ok();
    u16 as u64: |it| (*it).into(), it.try_into().ok();
    u32 as u64: |it| (*it).into(), it.try_into().ok();
    bool as u64: |it| (*it).into(), (it <= 1).then_some(it == 1);
    i64 as u64: |it| (it << 1 ^ it >> 63).cast_unsigned(), Some((it >> 1).cast_signed() ^ -(it & 1).cast_signed());
    i32 as i64: |it| (*it).into(), it.try_into().ok();
    Time as i64: |it| it.0, Some(Time(it));
    &'a str as &[u8]: |it| it.as_bytes(), str::from_utf8(it).ok();
    Cow<'a, [u8]> as &[u8]: |it| &**it, Some(it.into());
}

impl<'a> Value<'a> for &'a [u8] {
    const IS_BYTES: bool = true;

    #[inline]
    fn is_default(&self) -> bool {
        self.is_empty()
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        (self.len() as u64).write(out);
        out.extend_from_slice(self);
    }

    #[inline(always)]
    fn fill(&mut self, from: &mut Reader<'a>) -> Option<()> {
        let len = u64::read(from)?.try_into().ok()?;
        from.bytes(len).map(|it| *self = it)
    }
}

/// One run of bytes, which its writer holds in several parts.
#[derive(Default)]
#[cfg_attr(test, derive(Debug))]
pub(crate) struct Gathered<'a>(pub SmallVec<[&'a [u8]; 1]>);

impl Gathered<'_> {
    pub fn len(&self) -> u64 {
        self.0.iter().map(|part| part.len() as u64).sum()
    }
}

impl PartialEq for Gathered<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.0.iter().copied().flatten().eq(other.0.iter().copied().flatten())
    }
}

impl<'a> Value<'a> for Gathered<'a> {
    const IS_BYTES: bool = true;

    fn is_default(&self) -> bool {
        self.len() == 0
    }

    fn write(&self, out: &mut Vec<u8>) {
        self.len().write(out);
        self.0.iter().for_each(|part| out.extend_from_slice(part));
    }

    fn fill(&mut self, from: &mut Reader<'a>) -> Option<()> {
        Value::read(from).map(|bytes| self.0.push(bytes))
    }
}

/// An IP address: 4 or 16 bytes, or none.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Ip(pub Option<IpAddr>);

impl Value<'_> for Ip {
    const IS_BYTES: bool = true;

    fn is_default(&self) -> bool {
        self.0.is_none()
    }

    fn write(&self, out: &mut Vec<u8>) {
        write_nested(out, |out| match self.0 {
            Some(IpAddr::V4(ip)) => out.extend(ip.octets()),
            Some(IpAddr::V6(ip)) => out.extend(ip.octets()),
            None => {}
        });
    }

    fn fill(&mut self, from: &mut Reader<'_>) -> Option<()> {
        let octets = <&[u8]>::read(from)?;
        let ip = <[u8; 4]>::try_from(octets).map(IpAddr::from).or(<[u8; 16]>::try_from(octets).map(IpAddr::from));
        (ip.is_ok() || octets.is_empty()).then(|| self.0 = ip.ok())
    }
}

/// For fields only. `Some` is written even if what it holds is a default.
impl<'a, T: Value<'a>> Value<'a> for Option<T> {
    const IS_BYTES: bool = T::IS_BYTES;

    #[inline]
    fn is_default(&self) -> bool {
        self.is_none()
    }

    #[inline]
    fn write(&self, out: &mut Vec<u8>) {
        self.as_ref().expect("a default is not written").write(out);
    }

    #[inline(always)]
    fn fill(&mut self, from: &mut Reader<'a>) -> Option<()> {
        self.get_or_insert_default().fill(from)
    }
}

impl<'a, T: Value<'a>> Value<'a> for Box<T> {
    const IS_BYTES: bool = T::IS_BYTES;

    fn is_default(&self) -> bool {
        (**self).is_default()
    }

    fn write(&self, out: &mut Vec<u8>) {
        (**self).write(out);
    }

    fn fill(&mut self, from: &mut Reader<'a>) -> Option<()> {
        (**self).fill(from)
    }
}

macro_rules! lists {
    ($($list:ty),*) => {$(
        impl<'a, T: Value<'a>> Value<'a> for $list {
            const IS_BYTES: bool = true;

            #[inline]
            fn is_default(&self) -> bool {
                self.is_empty()
            }

            fn write(&self, out: &mut Vec<u8>) {
                write_nested(out, |out| self.iter().for_each(|item| item.write(out)));
            }

            fn fill(&mut self, from: &mut Reader<'a>) -> Option<()> {
                let mut items = Reader::new(Value::read(from)?);
                // Counted first, since growing would copy the large ones.
                let mut ahead = items.clone();
                let skip_one = || if T::IS_BYTES { <&[u8]>::read(&mut ahead).map(drop) } else { u64::read(&mut ahead).map(drop) };
                self.resize_with(std::iter::from_fn(skip_one).count(), T::default);
                self.iter_mut().try_for_each(|item| item.fill(&mut items)).filter(|()| items.is_empty())
            }
        }
    )*};
}

/// A list that is nearly always short, and then needs no allocation.
pub(crate) type Few<T> = SmallVec<[T; 4]>;

lists!(Vec<T>, Few<T>);
