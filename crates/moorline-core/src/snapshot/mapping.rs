//! Between the structs that serve a connection and the schema.

use super::chunks::{Chunks, Exported};
use super::schema::{self, Extension, Few, Ip, Time};
use super::time::Origin;
use crate::wire::range_set::RangeSet;
use crate::wire::{ConnectionId, EcnCounts, ResetToken, VARINT_MAX};
use crate::{
    Code, CongestionControl, ConnectionError, Direction, EarlyRepeat, Ecn, Instant, Route, SendError, StreamId,
    TransportError,
};
use bytes::Bytes;
use smallvec::SmallVec;
use std::borrow::Cow;
use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::ops::Range;

pub(crate) struct Saving<'c> {
    pub origin: Origin,
    /// Without it, bytes that others share too are written like any others.
    pub chunks: Option<&'c mut Exported>,
}

impl Saving<'_> {
    pub fn at(now: Instant) -> Self {
        Self { origin: Origin(now), chunks: None }
    }
}

pub(crate) struct Loading<'c> {
    pub origin: Origin,
    pub now: Instant,
    pub chunks: Option<&'c Chunks>,
    pub extensions: &'c [Extension],
    pub congestion_control: CongestionControl,
}

impl Loading<'_> {
    pub fn at(now: Instant) -> Self {
        Self { origin: Origin(now), now, chunks: None, extensions: &[], congestion_control: <_>::default() }
    }

    pub fn has(&self, extension: Extension) -> bool {
        self.extensions.contains(&extension)
    }
}

/// What the schema describes as `Form`. A `save` names every field of its struct, so that a new one is not forgotten.
pub(crate) trait Saved<'a, Form>: Sized {
    fn save(&'a self, cx: &mut Saving<'_>) -> Form;
    /// `None` if the form contradicts itself.
    fn load(form: Form, cx: &Loading<'_>) -> Option<Self>;
}

/// Maps a struct or an enum to a type of the schema, field by field. Every field of both must be named.
///
/// `field: name` is for one that has another name in the schema. The fields after `afresh` are not saved, and start from
/// the given value. An `if` refuses a record whose fields contradict each other.
macro_rules! saved {
    (enum $type:ty => $form:ident $(<$life:lifetime>)? {
        $($variant:ident $(($($item:ident),*))? $({ $($field:ident),* })?),* $(,)?
    } $(else $unknown:ident)?) => {
        impl<'a> $crate::snapshot::Saved<'a, $crate::snapshot::schema::$form $(<$life>)?> for $type {
            #[allow(unused_variables)]
            fn save(&'a self, cx: &mut $crate::snapshot::Saving<'_>) -> $crate::snapshot::schema::$form $(<$life>)? {
                match self {
                    $(Self::$variant $(($($item),*))? $({ $($field),* })? => $crate::snapshot::schema::$form::$variant {
                        $($($item: $crate::snapshot::Saved::save($item, cx),)*)?
                        $($($field: $crate::snapshot::Saved::save($field, cx),)*)?
                    },)*
                }
            }

            #[allow(unused_variables)]
            fn load(form: $crate::snapshot::schema::$form $(<$life>)?, cx: &$crate::snapshot::Loading<'_>) -> Option<Self> {
                match form {
                    $($crate::snapshot::schema::$form::$variant { $($($item,)*)? $($($field,)*)? } => Some(
                        Self::$variant $(($($crate::snapshot::Saved::load($item, cx)?),*))?
                            $({ $($field: $crate::snapshot::Saved::load($field, cx)?),* })?
                    ),)*
                    $($crate::snapshot::schema::$form::$unknown => None,)?
                }
            }
        }
    };
    ($type:ty => $form:ident $(<$life:lifetime>)? { $($field:ident $(: $name:ident)?),* $(,)? } $($rest:tt)*) => {
        $crate::snapshot::saved!(@named $type => $form $(<$life>)? { $($field ($($name)? $field))* } $($rest)*);
    };
    (@named $type:ty => $form:ident $(<$life:lifetime>)? { $($field:ident ($name:ident $($same:ident)?))* }
        $(afresh $(|$loading:ident|)? { $($fresh:ident: $value:expr),* $(,)? })? $(if $is_sound:expr)?
    ) => {
        impl<'a> $crate::snapshot::Saved<'a, $crate::snapshot::schema::$form $(<$life>)?> for $type {
            #[inline]
            fn save(&'a self, cx: &mut $crate::snapshot::Saving<'_>) -> $crate::snapshot::schema::$form $(<$life>)? {
                let Self { $($field,)* $($($fresh: _,)*)? } = self;
                $crate::snapshot::schema::$form { $($name: $crate::snapshot::Saved::save($field, cx),)* }
            }

            #[inline]
            fn load(form: $crate::snapshot::schema::$form $(<$life>)?, cx: &$crate::snapshot::Loading<'_>) -> Option<Self> {
                $($(let $loading = cx;)?)?
                Some(Self {
                    $($field: $crate::snapshot::Saved::load(form.$name, cx)?,)*
                    $($($fresh: $value,)*)?
                })$(.filter($is_sound))?
            }
        }
    };
}
pub(crate) use saved;

/// Maps plain values, by an expression each way.
macro_rules! values {
    ($($type:ty => $form:ty: |$it:ident, $cx:pat_param| $to:expr, $back:expr;)*) => {$(
        impl<'a> Saved<'a, $form> for $type {
            #[inline]
            fn save(&'a self, $cx: &mut Saving<'_>) -> $form {
                let $it = self;
                $to
            }

            #[inline]
            fn load($it: $form, $cx: &Loading<'_>) -> Option<Self> {
                $back
            }
        }
    )*};
}

values! {
    bool => bool: |it, _| *it, Some(it);
    u8 => u8: |it, _| *it, Some(it);
    u16 => u16: |it, _| *it, Some(it);
    u32 => u32: |it, _| *it, Some(it);
    u64 => u64: |it, _| *it, Some(it);
    i32 => i32: |it, _| *it, Some(it);
    // The largest number stands for none.
    u32 => Option<u32>: |it, _| Some(*it).filter(|&it| it != u32::MAX), Some(it.unwrap_or(u32::MAX));
    u64 => Option<u64>: |it, _| Some(*it).filter(|&it| it != u64::MAX), Some(it.unwrap_or(u64::MAX));
    Instant => Time: |it, cx| cx.origin.time(*it), Some(cx.origin.instant(it));
    // The low bits of a moment's milliseconds.
    u32 => Time: |it, cx| cx.origin.time_of_stamp(*it), Some(cx.origin.stamp(it));
    StreamId => u64: |it, _| it.0, (it <= VARINT_MAX).then_some(StreamId(it));
    Code => u64: |it, _| it.0, Some(Code(it));
    Range<u64> => schema::Range: |it, _| schema::Range { start: it.start, end: it.end },
        (it.start <= it.end && it.end <= VARINT_MAX).then_some(it.start..it.end);
    ResetToken => &'a [u8]: |it, _| &it.0, it.try_into().ok().map(ResetToken);
    ConnectionId => &'a [u8]: |it, _| it, ConnectionId::new(it);
    Bytes => &'a [u8]: |it, _| it, Some(Bytes::copy_from_slice(it));
    Vec<u8> => Cow<'a, [u8]>: |it, _| it.into(), Some(it.into());
    String => &'a str: |it, _| it, Some(it.into());
    Box<str> => &'a str: |it, _| it, Some(it.into());
    Cow<'static, str> => &'a str: |it, _| it, Some(it.to_owned().into());
}

impl<'a, A: smallvec::Array<Item = u8>> Saved<'a, Cow<'a, [u8]>> for SmallVec<A> {
    fn save(&'a self, _: &mut Saving<'_>) -> Cow<'a, [u8]> {
        self.as_slice().into()
    }

    fn load(form: Cow<'a, [u8]>, _: &Loading<'_>) -> Option<Self> {
        Some(Self::from_slice(&form))
    }
}

impl Saved<'_, u16> for std::num::NonZeroU16 {
    fn save(&self, _: &mut Saving<'_>) -> u16 {
        self.get()
    }

    fn load(form: u16, _: &Loading<'_>) -> Option<Self> {
        Self::new(form)
    }
}

impl<'a, Form, T: Saved<'a, Form>> Saved<'a, Option<Form>> for Option<T> {
    #[inline]
    fn save(&'a self, cx: &mut Saving<'_>) -> Option<Form> {
        self.as_ref().map(|it| it.save(cx))
    }

    #[inline]
    fn load(form: Option<Form>, cx: &Loading<'_>) -> Option<Self> {
        form.map_or(Some(None), |form| T::load(form, cx).map(Some))
    }
}

impl<'a, Form, T: Saved<'a, Form>> Saved<'a, Form> for Box<T> {
    #[inline]
    fn save(&'a self, cx: &mut Saving<'_>) -> Form {
        (**self).save(cx)
    }

    #[inline]
    fn load(form: Form, cx: &Loading<'_>) -> Option<Self> {
        T::load(form, cx).map(Self::new)
    }
}

macro_rules! lists {
    ($($list:ty => $form:ty $(where $array:ident)?,)*) => {$(
        impl<'a, Form, T: Saved<'a, Form> + 'a $(, $array: smallvec::Array<Item = T>)?> Saved<'a, $form> for $list {
            #[inline]
            fn save(&'a self, cx: &mut Saving<'_>) -> $form {
                self.iter().map(|item| item.save(cx)).collect()
            }

            #[inline]
            fn load(form: $form, cx: &Loading<'_>) -> Option<Self> {
                let mut list = Self::with_capacity(form.len());
                for item in form {
                    list.extend([T::load(item, cx)?]);
                }
                Some(list)
            }
        }
    )*};
}

lists! {
    Vec<T> => Vec<Form>,
    VecDeque<T> => Vec<Form>,
    SmallVec<A> => Few<Form> where A,
}

impl<List: FromIterator<schema::Range> + IntoIterator<Item = schema::Range>> Saved<'_, List> for RangeSet {
    fn save(&self, cx: &mut Saving<'_>) -> List {
        self.iter().map(|range| range.save(cx)).collect()
    }

    fn load(form: List, cx: &Loading<'_>) -> Option<Self> {
        let mut set = Self::default();
        for range in form {
            set.insert(Saved::load(range, cx)?);
        }
        Some(set)
    }
}

impl Saved<'_, schema::Route> for Route {
    fn save(&self, _: &mut Saving<'_>) -> schema::Route {
        let Self { remote, local } = *self;
        let (flow_label, scope) = if let SocketAddr::V6(it) = remote { (it.flowinfo(), it.scope_id()) } else { (0, 0) };
        schema::Route { remote: Ip(Some(remote.ip())), port: remote.port(), flow_label, scope, local: Ip(local) }
    }

    fn load(schema::Route { remote, port, flow_label, scope, local }: schema::Route, _: &Loading<'_>) -> Option<Self> {
        let remote = match remote.0? {
            IpAddr::V4(ip) => (ip, port).into(),
            IpAddr::V6(ip) => SocketAddrV6::new(ip, port, flow_label, scope).into(),
        };
        Some(Self { remote, local: local.0 })
    }
}

saved!(enum Ecn => Ecn { NotEct, Ect1, Ect0, Ce });
saved!(EcnCounts => EcnCounts { ect0, ect1, ce });
saved!(enum Direction => Direction { Bidirectional, Unidirectional });
saved!(enum EarlyRepeat => EarlyRepeat { Never, WhenOverdue, Eager });
saved!(TransportError => TransportError<'a> { code, reason });
saved!(enum ConnectionError => ConnectionError<'a> {
    Closed { delivered }, PeerClosed { code, reason }, Failed(error), PeerFailed(error), Reset, TimedOut,
    HandshakeTimedOut, Unreachable { reason }, VersionMismatch, EndpointStopped, Moved, MoveUnanswered,
} else Unknown);
saved!(enum SendError => SendError<'a> {
    Stopped(code), Reset(code), Overflow, NotOpen, ForeignGroup, GroupLost, NoGreeting, Connection(error),
} else Unknown);
