//! A list that is nearly always empty, and then takes one word.

use crate::snapshot::{Saved, load, save_list};

#[expect(clippy::box_collection, reason = "every connection has two, and a `Vec` takes three words")]
pub(super) struct Pending<T>(Option<Box<Vec<T>>>);

impl<T> Default for Pending<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Pending<T> {
    pub fn push(&mut self, item: T) {
        self.0.get_or_insert_default().push(item);
    }

    pub fn retain_mut(&mut self, keep: impl FnMut(&mut T) -> bool) {
        self.0.take_if(|items| {
            items.retain_mut(keep);
            items.is_empty()
        });
    }
}

impl<T> std::ops::Deref for Pending<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        self.0.as_deref().map_or(&[], Vec::as_slice)
    }
}

impl<T> std::ops::DerefMut for Pending<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        self.0.as_deref_mut().map_or(&mut [], Vec::as_mut_slice)
    }
}

impl<T: Saved> Saved for Pending<T> {
    fn save(&self, out: &mut Vec<u8>) {
        save_list(self.iter(), out);
    }

    fn load(from: &mut crate::wire::Reader<'_>) -> Option<Self> {
        Some(Self(Some(load::<Vec<T>>(from)?).filter(|items| !items.is_empty()).map(Box::new)))
    }
}
